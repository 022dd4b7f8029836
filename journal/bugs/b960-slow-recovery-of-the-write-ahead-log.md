# B960: recovering the write-ahead log took over 20 s

A node that was killed at 300,000 orders/s spent over 20 s in `WalRecovery`, against a target of 15 s for its whole return. Six stack samples were all in its writes.
It wrote each of about a million frames by itself. Segments are written with `O_DIRECT`, so they are not cached, and a write of a part of a page first reads that page.

It now sorts the frames of each 32 MiB and joins the adjacent ones. `WriteAheadLogTest` counts the writes.
