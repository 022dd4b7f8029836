# Warnings and the use of limits

## Problem

A member learned of a margin call or of a full limit only from a rejection, which stated no figures. No group knows a use: funds are frozen at
48 gateways, and working lots rest at 16 engines. The order path may gain only constant work.

## Where a use is summed

The options were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Send each change of a use to the shard | It adds a message to every order, which the credit slices exist to avoid |
| Warn when the pool has lent 70% | Lent credit can be idle, so the warning would be false |
| Scan all accounts and orders periodically | An entry's time would grow with the exchange |
| Gateways report frozen totals, and engines the changes of working lots, every 0.4 s | Chosen. An order only updates a counter. A peak between two reports is not seen |

A fill moves funds from frozen to collected, and its report and the gateway's travel separately. The gateway therefore reports a total that a fill
does not change, so the shard counts no amount twice.

## Delivery

The levels are replicated state, and a session gets the current ones at each logon. A stream with a sequence number would have needed a
retention of its own, and a client wants the state. A session asks for warnings, so a client of 0.4.0 gets no unknown frame.

A level falls 5 points below its threshold, and at most every 5 s. The distance alone would not bound the rate, because one large order that is
placed and cancelled crosses any distance.

## Rejections

The group that denies credit knows the use, and adds it to its denial. The event carries the use and the need in two fields that a rejection did not
use, so it has no new bytes. A gateway that rejects by itself has no use to state.

The cost on the order path was not measured.

## Times at full size

With `--preset tidemark` and no orders, on a shared machine; 10 HTTP requests each. M1 has 14,894 accounts.

| Query | Median | Maximum |
|---|---|---|
| All members' warnings | 22 ms | 174 ms |
| M1's warnings | 21 ms | 39 ms |
| M1's usage (51,700 rows, 6 MB; `desk usage` takes 1.7 s) | 227 ms | 324 ms |
| A preview of an order of M1 | 14 ms | 60 ms |
