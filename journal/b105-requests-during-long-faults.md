# B105: requests fail during a long fault of groups that they do not need (open)

- **Found by** 3 of the simulator's seeds 910000 to 910999, after the fixes were merged. Of the others, one was [B104](b104-baseline-cost-differs.md), and 996 passed.
- **How it shows.** With 910619 and 910846, a market order gets `credit_unavailable` although the groups that it needs are connected. With 910610, a withdrawal gets no response
  while the link from an engine to a gateway is cut. No seed accepted anything wrongly.
- **Cause.** Not traced, and no fix is tried yet. Candidates are the new waits for a gateway's acknowledgement of fills (B13) and for an engine's marks (B88, B42).
- **Test.** `FaultSimulationTest.requestsAreDecidedDuringAFaultOfOtherGroups` runs those seeds, and is expected to fail.
