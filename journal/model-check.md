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
