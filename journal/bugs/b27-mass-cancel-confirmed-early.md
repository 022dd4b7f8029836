# B27: an order traded after its mass cancel was confirmed

Found by a tester, a model, with the script `history/mass_cancel_trades_later`: with one broken link, a resting order traded with another gateway's
order that was sent 100 ms after the confirmation. The manual admitted two more cases: a large selection with an unresponsive engine, and over 10,000 requests a second.

## Cause

The gateway responded in the entry that queued the removals. Its channel orders them only against that gateway's own later orders, and in the two admitted
cases the removals were not even queued yet.

## Fix

The result, and FIX's OrderMassCancelReport, wait in `MassCancelConfirmations` until each engine concerned has answered a probe behind the removals. If the
gateway's scan cancels the orders, the probe follows the end of that pass, and goes to the engines at which it found the member's selected orders. Orders that were already
being cancelled count too. A gateway has one unanswered probe for each engine, so a dead engine's channel does not grow.

`CancellationsTest`, `StepTest` and `FixOrderEntryTest` show the small, the scanned and the FIX case, and failed before. The script passes. The simulator sends no mass cancels,
so it could not have caught this.

Waiting for each order's `cancelled` event was dropped: a large selection would need a list of its orders.

## Cost

The response takes three commits instead of one, or five behind an unanswered probe. It does not come while an engine with a selected order is down, as for a single cancel,
against the letter of P61. Beyond 65,536 waiting results a mass cancel still cancels, but is answered with `overloaded`, against P80.
