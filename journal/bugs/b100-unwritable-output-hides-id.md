# B100: `desk deposit` exited with 1 and no id if its output could not be written

- **Found by** a tester, a model, while checking [B4](b04-hidden-unknown-outcome.md).
- **Cause.** The result of a change went only to the standard output. An operator who repeated the command paid twice.
- **Fix.** If that output fails, the result goes to the error output.
- **Test.** `UnknownOutcomeTest.unwritableOutputOfAnAppliedTransferPrintsTheId` failed before the fix.
