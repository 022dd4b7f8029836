# B101: going back to 0.3.0 failed if the archive volume stayed

- **Found by** a tester, a model, in the fix of [B75](b75-abandoned-archive-files.md).
- **How it showed.** After an upgrade and a settlement, the backup of 0.3.0 was restored without its archive volume. 0.3.0 stopped with `has format version 2, expected 1`. No data was lost.
- **Cause.** The manual's restore did not name that volume, and 0.3.0 opens every archive file.
- **Fix.** The manual does now. The tester's control, which moves the volume aside, passes. There is no test in the project, because the failing program is 0.3.0.
- **Rejected.** Files that 0.3.0 can read: it would then serve the abandoned day's records, which is B75.
