# B1050 to B1054: account limits and previews together with other features

Found by comparing the manual with the code where features meet. `LimitInteractionTest` has the tests, unless another is named.

| Id | Problem | Fix |
|---|---|---|
| B1050 | A bust reopened 6 lots of an account with `max_long` 10 and 10 lots in live bids. The bids stayed, so the account could reach 16. The credit had the same gap | The fill of a bust starts the review that a lowered limit starts. The command does not wait for those cancels |
| B1051 | A replace that needed no funds skipped the account's `max_order_value`: 5 lots from 100 to 140 passed a maximum of 5,000 after a lower margin rate. A minimum margin has the same effect | A replace that can raise the value checks the account's terms |
| B1052 | The former gateway of a moved account listed its credit with a use of 0. After 5 s it ended the account's warning, with a later time than the new gateway's start, so `MemberClient` reported level 0 at 9 of 10 lots | Only the current gateway lists and sends an account's rows, and the client keeps each gateway's row (`WarningMergerTest`). A client can see the warning end and start again with the move, and `--history` still has the former gateway's end |
| B1053 | A preview said that an order fits while its engine was unreachable or its mark stale | It has the order's check |
| B1054 | `desk preview-order` told a user with a list of accounts "The order fits" in a margin call | It says what it has not checked (`WarningsTest`). Returning only the reason would let a viewer find the member's free funds by bisection |

A wrong guess: that a market order which a price band stops reports `insufficient_funds`. A market order is always `ioc`, so it reports `ioc_unfilled`.
