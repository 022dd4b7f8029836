# Serving the risk desk

## Problem

Every node must serve the whole API, but holds only its own group's state. A gateway leader has a 32 MB young generation and
a stop-the-world collector, so whatever the API allocates or retains there delays orders.

## Where a request runs

Only the chosen option was built.

| Option | Verdict |
|---|---|
| A separate desk process | Isolates best, but is a 205th process to run and fail over, and `http_address` must serve the API anyway |
| One privileged client per node, over the peer connections | Fewest sockets, but a second authorization path, in which a node asserts a user's name |
| One ordinary client per user, with that user's token | Chosen. The owning group checks the role and records the name, as it does for any client |

A client opens at its user's first request, connects only to the groups that it asks, and closes after one to two idle
minutes. Until then the API is a table of routes.

## What had to change underneath

- **An operator's client loaded all 90,000 accounts**, which it never uses, and would have kept one copy per user in the
  node's heap. `DirectoryRequest` can now omit them.
- **Ranking all position limits** held a shard's event loop for 36 to 138 ms. A ranking kept up to date would put work on
  every fill. The query now scans 4,096 limits per call, and the client merges the pages. At full size the whole request took
  0.76 s, so the console repeats it only every 20 s. The time of one page was not measured.
- **An idempotency key does not protect a settlement**, since two operators have two keys and would settle two days. The
  command now names its day, and shard 0 checks it in the log.
- **Transfers keep their numeric id.** Hashing an `Idempotency-Key` into it would look uniform, but a shard evicts the smallest
  ids and then refuses everything below them, so random ids would begin to fail after 20,000 transfers.
- **A withdrawal can hold a handler for 30 s**, and there were 16 handlers. Queries and changes now have shares that leave 8 of
  64 to the kill switch. A test stalls every change and then engages it.
- **Each query costs a log entry in each group asked.** The three cluster-wide queries are cached for 1 s across users. They are
  three, so that replica health still loads while the ledger is down.

## Cost to a gateway leader

The `small` preset (18 processes, 2,000 orders/s, 10 s a run) on a shared 32-core machine at a load average of 60 to 80. In
alternate runs `curl` sent all eight of the console's queries to gateway 0's leader about every 2 s. The audit passed.

| Run | Queries | Accept p50 / p99 / p99.9, ms | That node's RSS afterwards, MB | Its GC time, ms |
|---|---|---|---|---|
| 1 | no | 2.3 / 58.0 / 89.8 | 211 | 0 |
| 2 | yes | 1.7 / 11.2 / 26.8 | 217 | 0 |
| 3 | no | 1.5 / 7.5 / 12.2 | 217 | 10 |
| 4 | yes | 1.6 / 8.8 / 15.4 | 220 | 0 |
| 5 | no | 1.6 / 9.3 / 19.1 | 220 | 0 |
| 6 | yes | 2.0 / 26.6 / 87.6 | 220 | 0 |

The queries cost about 9 MB. Any effect on p99 is below this machine's noise, so the runs neither show nor exclude a small
one. At full size, the ledger follower that had served a browser for 90 s had 221 MB, and two other followers 196 and 197 MB.

## The kill switch

docs/risk-desk.md has the figures. The path is three commits in sequence (shard 0, engine, gateway). With 204 processes on
one disk an ordinary cancel, also three commits, had a p50 of 27 ms and a p99 of 66 ms in the same run, and the switch waits
for the slowest of 64 groups. The first use there missed the target by 21 ms, on nodes started without their warm-up.

## The console

It is plain ES modules, so the build needs no Node.js and the content security policy can require Trusted Types. Screenshots
at full size during a 7% move showed what the browser test had not:

- The members in the largest margin calls had *empty* utilization bars, because their recorded equity was zero. They now have a
  full red bar and the word "Call".
- The first row was selected at the start, so the credit panel showed only zeros. It now starts on the member with the most
  frozen margin.
- 68 groups left the reject table three rows. The cells are narrower now.
