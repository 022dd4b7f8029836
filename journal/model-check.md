# How to model-check the escrow

## Problem

The design's first model had one resource and one shard, and no leases, replaces, losses, withdrawals or denials (17,437
states). Those rules had been reviewed on paper only. Their failures need particular interleavings, 6 to 14 steps long in
most cases, which a random simulation reaches by luck. Current bounds and counts are in docs/model-check.md.

## Options

| Option | Result |
|---|---|
| Spin | Not built. It needs Spin and a C compiler, and the build must need only a JDK and Maven |
| One Java model with everything on | Two shards, leases and a fence with a single order already took 9.7 million states and 54 s |
| Focused configurations of one parameterized specification | Kept: 360,000 states in 2 s for the build, 40 million for the large bounds |
| Restating allowances, sweeps and denials in that specification | Not built. It would copy the most intricate code, and drift from it |
| Running the production `Holder` and `Lender` from their snapshots | Kept: 185,000 states for the build, 50 million for the large bounds |

The last works because both classes are deterministic and already serialize all of their state. Steps are memoized by
(snapshot, input), and the search runs at about 100,000 states/s on one EPYC core, against 170,000 for the specification.
Each further event multiplies the states by 10 to 20. `last-lot` with 7 events, and `replaces` with a capacity of 12 and
six versions, did not finish in 7 minutes.

Removing a rule needs no switch in production code: the model corrupts the message field that carries the rule.

## Findings

- **A return may be applied before the closing fill that freed it.** The design had each return name the fills that it
  depends on. That is unnecessary: the engine committed the close before the gateway heard of it, and a reclaim follows
  every barrier and so every fill. Both models apply returns at once. The price is that a shard's own view can show a
  negative `outstanding`, or more lots than the limit, until the fill arrives. Limits must be audited at the engines.
- **A replace can freeze less than the design said.** The design froze the largest open quantity times the largest margin.
  The gateway values each version at the largest margin up to that version, which holds. Valuing it at its own margin
  fails in 6 steps: 2 lots at 2 replaced by 4 lots at 1 freezes 4, one lot fills at 2, and the other three need 3 of the
  remaining 2.
- No defect was found in `Holder` or `Lender` within the bounds.

## Wrong guesses

- "A shard stops renewing a fenced epoch's lease" was listed as a safety rule. Without it all 177,263 states were safe,
  since the reclaim waits for the lease in any case. The rule only lets that wait end, so it has no removed-rule check.
- `losses` with 5 events reported a deficit beside free credit. The model was wrong: it let a closing fill overtake the
  opening fill of the same lots, which made the requirement negative. Both fills come from one engine, in order. A close
  now overtakes only the fills of other lots.
- The first specification let a shard grant to an epoch that the gateway had not reached. That lost credit in 10 steps
  unless `EpochFenced` went first. The ledger grants only to epochs that the gateway has used, and the model now does too.
  A policy that pushes credit to a returning gateway would need that announcement.

## State counts

The quick counts of `escrow/` are from commit c1fdf33, and the large ones from 845c3ec in a 28 GB heap.

| Configuration | Large bounds | States, quick | States, large |
|---|---|---:|---:|
| `protocol/fence` | 2 engines, 3 orders, a fence, 2 reductions | 62,360 | 2,812,694 |
| `protocol/shards` | 2 shards, 2 engines, 2 orders, a fence, a reduction | 23,532 | 1,470,743 |
| `protocol/epochs` | 2 shards, 2 orders, 2 overlapping fences | 1,994 | 414,054 |
| `protocol/replaces` | 3 replaces in flight, up to 4 lots, 3 margins | 165,621 | 4,494,621 |
| `protocol/replace-and-fence` | 2 orders, 2 replaces, a fence, a loss | 25,437 | 9,086,049 |
| `protocol/engine-slices` | 2 engines with slices, 2 orders, a fence, a reduction | 15,546 | 2,930,099 |
| `protocol/engine-replaces` | 2 replaces between the two slices, up to 3 lots, a fence | 28,343 | 673,922 |
| `protocol/leases` | 2 engines, 2 orders, 2 fences, leases of 2 ticks | 71,600 | 8,577,210 |
| `protocol/changes` | 2 shards, leases, an operator's change, a close, a fence | 918,851 | 25,453,755 |
| `protocol/combined` | 2 shards, leases, an order, a replace, a fence, a reduction | 12,110 | 13,435,896 |
| `escrow/withdrawals` | 5 events | 57,845 | 21,515,089 |
| `escrow/limits` | 4 events, with an engine as third holder | 356,429 | 12,370,966 |
| `escrow/denials` | 5 events | 29,937 | 7,079,414 |
| `escrow/losses` | 5 events | 37,140 | 8,088,530 |
| `escrow/last-lot` | 6 events | 54,153 | 3,328,192 |
| `escrow/refills` | 5 events | 9,150 | 1,362,599 |
| `escrow/engine` | 4 events, with an engine as third holder | 11,329 | 6,054,791 |

## Counterexamples at commit 740bf6b

The property that fails without each rule, and the steps of the shortest counterexample.

| Fails | Without |
|---|---|
| `NO_DOUBLE_SPENDING` | `await-barriers` 11, `await-every-barrier` 6, `reclaim-after-barriers` 2, `key-outstanding-by-epoch` 13, `drop-reclaimed-return` 8, `cancel-fenced-orders` 8, `refuse-old-order` 8, `drop-idle-in-new-epoch` 9, `drop-old-release` 12, `drop-old-grant` 13, `freeze-all-versions` 6, `freeze-at-earlier-margins` 6, `cover-order-at-engine` 2, `cover-replace-at-engine` 8 |
| `WITHIN_CAPACITY` | `reduce-from-pool-only` 3 |
| `CONSERVATION` | `stop-grants-at-fence` 10, `refuse-old-replace` 14, `book-fill-to-its-source` 12, `release-engine-lots-at-fence` 10 |
| `LEASE_ENDS_BEFORE_RECLAIM` | `await-lease-expiry` 7, `count-lease-from-request` 9, `drop-lease-in-new-epoch` 14 |
| `CHANGE_BINDS_WHEN_COMPLETE` | `confirm-at-shard-0` 11, `await-returned-gateway` 11 |
| `LOST_GATEWAY_HAS_NO_ORDER` | `confirm-new-epoch` 7 |
| `WITHDRAWAL_AFTER_RECALL` | `number-returns` 7, `await-recall-for-withdrawal` 1 |
| `LIMIT_BINDS_WHEN_ACKNOWLEDGED` | `await-recall-for-limit` 1 |
| `NO_STALE_DENIAL` | `revoke-denial` 5 |
| `NO_FALSE_REJECT` | `sweep-before-denial` 5 |
| `PROGRESS` | `answer-empty-recall` 5 |
| `BOUNDED_REQUESTS` | `remember-denial` 19 |
| `COMMITTED_ENTRY_SURVIVES` | `withhold-entries` 12, `refuse-vote` 11, `copy-log-first` 11, `sync-before-exclusion` 10, `sync-before-rejoin` 14, `use-later-record` 15, `confirm-active-record` 10, `record-declaration` 10, `one-obsolete-disk` 11 |
| `GROUP_RESUMES` | `ignore-obsolete-record` 10, `skip-excluded-replica` 8 |
