# B104: replicas of a gateway differed in the baseline of a step

- **Found by** seed 910536, one of 1,000 new simulator seeds after the fixes were merged.
- **How it showed.** A replica that had loaded a snapshot wrote other bytes than its group, in the baseline of an unfunded step.
- **Cause.** The baseline was copied with the cost of the held lots, which differs between replicas that loaded different snapshots. Only the baseline's requirement is read, so no
  decision depended on it.
- **Fix.** The copy has no cost.
- **Test.** `FaultSimulationTest.replicasAgreeOnTheBaselineOfAStep` runs that seed.
