# Lead contracts

In 0.2.0, 20 lots in an idle month moved the busy month by 10%, and a mini fell by 5% instead of 0.5%. Now they move it by 0, and the
mini falls by 0.5% (`LeadContractTest`). The options were compared on paper, and only the bold ones were built.

| Question | Option | Outcome |
|---|---|---|
| Lead | Open interest at the last settlement | Knows nothing on a first day |
| | **The engine's count, sent with each trade and anchor** | Taking the lead costs the margin of more lots than the busy month has |
| Own mark | Average of the own minimum volume | 20 of 50 lots at the limit still move one leg of a spread by 4% |
| | **Median of twice that volume** | Less than the minimum volume cannot move it beyond the other prices |
| After the own trades | The own mark stays | A month that traded in the morning misses the afternoon's fall |
| | The lead's trades replace them | A busy lead erases a real change of the basis |
| | Carry the basis in full | If the back month falls 7% just before the lead does, it is marked down 14% |
| | **Carry it only toward the implied price** | Never counts twice. A move of the lead in the direction of the basis consumes the basis, until the contract trades again |

The costs: the feed carries up to 999 lots per contract instead of 20 per product, and a trade outside the lead scans the lead's window.
