# Reading files, and exact arithmetic

All timings are from a shared 32-core AMD EPYC virtual machine.

## CSV library

A full tape has 37 million rows and its history twice as many. A throwaway program parsed 5 million tape rows, three alternating runs in one JVM, touching every field:

| Library | ns per row |
|---|---|
| FastCSV 4.1.0, field callback | 71, 122, 104 |
| FastCSV 4.1.0, strings | 1,113, 272, 304 |
| univocity 2.9.1 | 372, 247, 353 |
| Jackson CSV 3.3.0, streaming | 316, 405, 379 |

Once warm, the libraries are close when they make strings; the callback wins by making none. The guess that this made a tape cheap to read was wrong: `TapeReader` takes 0.7 to 1 µs a row on the busy machine, with account look-ups and field handling at the top of the profile.

Of 309 respellings of five files, one was misread silently: a spreadsheet's `Total` row in `members.csv` became a funded member. It is now refused. The others gave the expected result or an error naming the cause.

## Arithmetic

- `BigDecimal` allocates on the order path. It is the test oracle only.
- Price (10^-9) times multiplier times rate needs 128 bits. Every price is on the tick, so ticks times tick value times rate fits in 64, given a cap on a lot's value. That costs one division: 6 to 9 ns a `lot_margin`.
- The spread credit has three large factors. Splitting it into quotient and remainder needs only a 128-by-64-bit division, and its slow path runs only when the product exceeds 63 bits.
- Bounding position limit times lot value at load time would rule out overflow altogether, but would refuse the common habit of writing a huge limit for "none". Carried positions are bounded instead, and later arithmetic is checked.

## Loading

Each of 204 nodes needs the exchange. Parsing and validating the CSV files takes 1.2 s; the binary file takes 25 to 33 ms, because names and positions are primitive arrays and the hash table is stored as it is.
