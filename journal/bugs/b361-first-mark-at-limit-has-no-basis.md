# B361: a month whose first mark was at a limit did not share the lead's basis

**Found by** a tester, a model, with the script `months_marked_at_limit_miss_basis`, after the fix of [B350](b350-basis-stops-before-limit.md).

**How it showed.** The lead had a basis of -5, and all months were marked at the limit of 107. The lead fell to 96, the others to 101, and a member that was due a margin call withdrew money.

**Cause.** The start price was clamped unless the month already had a basis, so it equalled the mark and showed no distance.

**A fix that failed.** It was not clamped either for a month that is marked at the lead's own price. Leaving out the clamp for every mark was rejected on paper: a month that the limit holds back would lose part of its distance.

The script then passed, but the fix caused [B470](b470-product-mark-at-limit-erases-distance.md), and was reverted.

**Open.** Months that are at one limit only because it hides their distance give the same events, and must keep that distance. Mark the months again once the lead has left the limit.

**Test.** `MarkStabilityTest.monthThatIsFirstMarkedAtALimitSharesTheLeadsBasis` is expected to fail.
