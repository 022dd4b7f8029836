# B39: an account's later order traded before the rest of its sweep

Found by a tester, a model, with the script `orders/order_overtakes_paused_sweep`: the sweep filled 11,900 of 12,000 lots, and the later order 100.

## Cause

The sweep waited for a top-up, left the account's queue for the `HeldOrders` when it exceeded a step, and came back at the end of that queue, behind the account's later order in the same contract.

## Fix

`WaitingOrders` keeps the orders behind the one that holds the claim by sequence number, as the held and the deferred orders already are. The holder of the claim cannot be a later
order of the same contract, because that would have been held too. `RequestOrderTest` shows it, and failed before. The script passes.

## Cost

An order that waits for a top-up goes into a tree instead of a linked set.
