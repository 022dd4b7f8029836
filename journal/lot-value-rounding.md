# Conserving cash when a tick is worth a fraction of a cent

## Problem

Release 0.1.0 summed a member's profit in units of 10^-4 and rounded it down at each settlement. Long 1 against short 1 with a
tick value of 15.625, settled one tick up and back, left both at 19,999.99 instead of 20,000.00. The same unit refused a tick
value of 3.90625, and a lot's value was `ticks * tick_value`, so a published settlement price between ticks was refused too.

## Options

None but the chosen one was built; the figures are arithmetic.

| Option | Result |
|---|---|
| Keep each member's remainder for the next day | Up and back is right, but after the first day cash sums to 39,999.99. Finer ticks still do not fit |
| Pass the remainders from member to member | Cash sums exactly, but shards must settle in a chain, and one member's cent depends on the others' positions |
| Count values in 10^-8 | An account's cost overflows 64 bits at 9.2 * 10^10, below the documented 10^14, and cash still needs rounding |
| **Round one lot's value to cents, then multiply by lots** | Every amount is whole cents and equal on both sides. No message between shards, and any price or multiplier fits |

The cost of the last is that a position's profit differs from the unrounded product by up to one cent per lot: 100 lots of ZN
gain 1,563.00 on one tick and 1,562.00 on the next. The difference does not accumulate, because the daily changes of a lot's value
telescope. It suits no contract whose tick is worth less than a cent.

Margin still uses the unrounded value, so opening slices and freezes are what they were. The multiplier is kept as a fraction in
lowest terms, which leaves one division on the order path, as before.

## Fills before the upgrade

A snapshot of 0.1.0 has each member's profit, but not its fills, so their fractions of a cent survived the upgrade, and the next
settlement rounded both sides down. Rounding to the nearest cent conserves the sum for two members only. So before a settlement each shard
carries the fractions from member to member, and sends the rest to shard 0, ahead of its acknowledgement on the same channel.

## The range of cash

Cash saturated silently at 10^16. Only a member's shard knows its positions, so each shard now checks the prices during the
settlement's probe. The same check finds open positions without a price, and serves the dry run. Fills continue between the probe
and the close, so a shard keeps any excess as profit instead of dropping it.
