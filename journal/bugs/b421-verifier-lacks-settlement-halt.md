# B421: the verifier failed an order that a settlement had halted

**Found by** a tester, a model, by reading. It was reproduced with a scripted history, not on a cluster.

**How it showed.** The verifier reported `only a halt gives the reason halted` for a correct history.

**Cause.** A settlement halts the contracts for which it has no price, from its probe on. The verifier knew only the operator's halts.

**Fix.** `halted` is also right if the request overlaps a settlement that has no row for its contract. A refused settlement has no rows, so the manual says how to record it.

**Test.** `VerifierTest.settlementHaltsOnlyAContractWithoutAPrice` failed without the fix. A priced contract, or an order after the settlement, is still a violation.

## Two other leads of that tester, ruled out

- **The audit counts `cancel_requested` as a false reject.** That is the definition. The order fitted, a single balance would have accepted it at once, and it was still waiting for credit
  when its client cancelled. [Escrow](../../docs/escrow.md#dividing-funds) says so. Exempting it would hide the misses of the shortest quotes.
- **`Marks.readSnapshot` takes the lead average for the implied price at an upgrade.** The two are equal there. An anchor of 0.3.0 has no distance, so `computeImpliedPrice` gives the median
  of the anchor's price and twice the lead average. This is by reading only.
