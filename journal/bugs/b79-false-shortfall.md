# B79: a hedged member's orders were cancelled for a shortfall that never existed

**Found by** a tester, a model, with the script `hedged_member_false_shortfall`.

**How it showed.** Both legs of a spread fell by 1%, the gaining one first. All five resting orders were cancelled as `shortfall`, without a fault and with one broken link.

**Cause.** The shard confirmed an excess after 50 ms. An engine holds small trades back for 100 ms, and a broken link delays them by 400 ms.

**Fix.** After the 50 ms, the shard probes the engines of the member's products, and decides at the marks of their responses. It does not wait for a stale feed.

**Test.** `HedgedShortfallTest`. The script passes in both modes.

**Cost.** The cancels come one round trip later, and up to 2 s later if an engine of the member's products has just stopped.
