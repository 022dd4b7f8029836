# B526: FIX reports lacked the routing fields, and B531: a reject named the wrong cause

Only rejects returned `OnBehalfOfCompID`, and nothing returned `SenderSubID`, so a broker's engine could not route a report.

Each `ClOrdID` now keeps the encoded reverse fields of its request. A cache of 1,024 strings shares them, so a recurring sender costs one reference and no allocation.
A buffer in each id was dropped, because it costs memory for equal values too. The limit of 160 bytes bounds a client that never repeats a value, at about 200 bytes an id,
which the memory budget does not count.

An own account on another gateway got `unknown_account`. The text now names that gateway. Another member's account still gets the code, which reveals nothing.

The tests in `FixOrderEntryTest` that name these ids failed before.
