# Journal

Each file has one design decision: the problem, the options tried with their figures, and what failed. It describes the code of its time; the [manual](../README.md#documentation) describes today's.
[bugs/](bugs) has the bugs by id, and [data/](data) the measured curves.

## Credit and limits

- [Allocation policy](allocation-policy.md)
- [Slices of position limits at the engines](engine-slices.md)
- [Reservations of lots on arrival](reservations.md)
- [What proves that a queue needs more credit than exists](shortage-bound.md)
- [Moving credit when a hop takes 20 ms](slow-refills.md)
- [Slices that outlast a stall](stalls.md)
- [Fences and changes while a group is lost](lost-groups.md)
- [The sources of the escrow](related-work.md)
- [Missed slices, and the parallel accept](missed-slices.md)

## Orders and closes

- [Replaces, queues and scans at the gateway](gateway-orders.md)
- [Cancels without the gateway, and before its commit](cancels.md)
- [Funding closes, far prices and resting orders](funded-closes.md)
- [The shard grants hedge credit only for confirmed positions](confirmed-positions-at-the-shard.md)
- [Price protection](price-protection.md)
- [Large operations](large-operations.md)
- [Account limits and order protections](account-limits.md)
- [Moving accounts between gateways](account-moves.md)

## Marks and the ledger

- [Marks from one writer](marks-from-one-writer.md)
- [Marks that one lot cannot set](marks.md)
- [Lead contracts](lead-contracts.md)
- [Withdrawals at the worst profit, and shards without marks](withdrawals-at-the-worst-profit.md)
- [Corrections](corrections.md)
- [Held gains](held-gains.md)
- [Conserving cash when a tick is worth a fraction of a cent](lot-value-rounding.md)
- [Listing, halting and expiring contracts](listing-and-expiry.md)
- [Operators' commands and the daily settlement](operator-commands.md)
- [Keeping fills for 30 days](archive.md)
- [Reading files, and exact arithmetic](csv-and-reference-data.md)
- [The desk's corrections](desk-corrections.md)
- [Short entries on the shards](short-shard-entries.md)
- [An outside price feed](outside-feed.md)

## Replication

- [MicroRaft or a purpose-built log](log-choice.md)
- [MicroRaft behind `ReplicatedLog`](microraft.md)
- [Recovery without trusting the disk](log-recovery.md)
- [The segment store](segment-store.md)
- [The bytes of log entries and snapshots](entry-packing.md)
- [Channels between groups](channels.md)
- [Traffic around a broken link](broken-links.md)
- [Failure detection](failure-detection.md)
- [The loss of a shared node](failover.md)
- [Leaders follow a fixed order of preference](leader-order.md)
- [Leaders follow speed](leader-placement.md)
- [Balancing leaders by load](leader-balance.md)
- [Opening the logs of an earlier release](upgrades.md)
- [Converting the previous release's state in `upgrade`](importers.md)
- [Resuming as far back as the disk allows](long-retention.md)
- [Backup, standby and recovery](backup-and-recovery.md)

## Speed

- [Where the time goes](where-time-goes.md)
- [The commit path, and the seconds that set the p99](commit-path.md)
- [The commit pipeline](commit-pipeline.md)
- [One commit path](one-commit-path.md)
- [Shortening a fast commit](speculation.md)
- [Followers answer the client](follower-answers.md)
- [The cost of the check](gateway-speed.md)
- [The node's event loop and its connections](event-loop.md)
- [Which thread runs where](thread-placement.md)
- [Many replicas in one process](shared-nodes.md)
- [204 logs on one disk and 32 cores](shared-disk.md)
- [Running many node JVMs on one machine](node-processes.md)
- [A node's heap and its collector](memory.md)
- [Warming up a node](warm-up.md)
- [Packets between machines](packet-rate.md)
- [What does not shard](hot-groups.md)
- [Scaling to ten times the peak](scale-out.md)
- [Overload](overload.md)
- [The gateway's core](gateway-core.md)
- [One entry through its commit](commit-trace.md)
- [Flow control](flow-control.md)
- [What set the p99 of a minute](disk-stalls.md)
- [The speed of what users call](user-interfaces.md)
- [A node's failure and return at full size](node-failures-at-full-size.md)

## Interfaces

- [Client sessions: failover, event delivery and fairness](client-sessions.md)
- [How the client finds a new leader](client-failover.md)
- [Where a FIX session lives](fix-sessions.md)
- [Only ResetSeqNumFlag restarts a FIX sequence](fix-explicit-resets.md)
- [What a FIX session retains](fix-retention.md)
- [FIX with stock engines](fix-conformance.md)
- [The HTTP server](http-server.md)
- [Serving the risk desk](risk-desk.md)
- [Revoking a token on every node](token-revocation.md)
- [Shortening the manual](manual.md)
- [Contradictions in the manual of 0.3.0](manual-contradictions.md)
- [Users within a member, in one store](users.md)
- [Warnings and the use of limits](warnings.md)
- [The order trail](order-trail.md)

## Verification

- [The audit](audit.md)
- [The audit's cost for each order](audit-cost.md)
- [The seeded simulator](simulation.md)
- [An independent check of a member's funds](funds-model.md)
- [How to model-check the escrow](model-check.md)
- [Fault tests on real processes, and the independent verifier](fault-tests.md)
- [Measuring the failures on real processes](scenarios.md)
- [The clients' record under faults, at fbf9f770](record-check-0.4.0.md)
- [Review of the tests that had become weaker, or were unreviewed](test-review.md)
- [`mvn verify` on two cores](test-time.md)

## Measurements

- [The baseline](baseline.md)
- [The workload generator](workload-generator.md)
- [A load generator that stays out of its measurement](load-generator.md)
- [Tuning the floor and the peer](reference-systems.md)
- [Removed benchmarks](removed-benchmarks.md)
- [Measurements of 0.1.0's components](measurements-0.1.0-components.md)
- [Measurements of 0.1.0 under failures](measurements-0.1.0-failures.md)
- [Measurements of 0.1.0 on one machine](measurements-0.1.0-one-machine.md)
- [Measurements of 0.1.0 on separate machines](measurements-0.1.0-separate-machines.md)
- [Measurements of 0.2.0 on separate machines](separate-machines-0.2.0.md)
- [Measurements of 0.3.0 on separate machines](separate-machines.md)
- [Measurements of releases 0.3.0 and 0.4.0](measurements-0.3.0-0.4.0.md)
- [Measurements of 17cf54b4, an early commit of 0.5.0](measurements-17cf54b4.md)
- [Measurements of 48039e76, an earlier commit of 0.5.0](measurements-48039e76.md)
