# Query times follow the rows in use (B522, B531)

## `GET /limits`

A shard visited every pair of an owner and a product, 4,096 to a round trip. With 18,000 groups, 1,250 products and no position that took 59 s.

It now pages through the limits that can hold lots: the carried ones, those with fills from opening slices, and those with a pool. The three lists
only grow at their ends, so a cursor stays valid between entries, and a fill does no extra work. The same case takes 0.01 to 0.19 s.
A ranking that each fill updates was not built, because it would cost the order path.

With 922,000 carried positions in 64 products, most pairs are in use, and `desk limits` is about as fast as before: 0.6 to 1.0 s against 0.8 to 1.0 s.
The query still reads every live order.

## `desk positions`

12 gateways on 3 nodes, 149,000 rows, on a machine with a load average of 40 to 50. The runs were not alternated, so the CPU time says more than the wall time.

| | Wall time, s | The command's CPU time, s |
|---|---|---|
| 0.4.0 | 5.4, 4.6, 4.7 | 3.6, 3.3, 3.4 |
| 0.4.0 with `--json` | 2.4 | 1.6 |
| Now | 4.0, 3.0, 2.2 | 2.3, 1.7, 1.6 |

- The guess was the round trips, but half of the time was the table: a format string for each number and each line, and a flush for each line.
- Each page of 1,000 rows located the member again, which scans all accounts on shard 0. That is now done only at the end of a gateway's rows.
  Its share was not measured by itself, and neither was ten times the data.

The pages are still read one after another, while the Java client reads all gateways at once.

## Messages

`desk orders | head` suggested a full disk, because `System.out` discards the cause. The command now keeps it, and is silent about a closed pipe.
Picocli shows a primitive field's 0 as its default; a test checks the help of every required argument.
