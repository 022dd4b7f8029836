# S12: missing signals in the Java client

| Lead | Result |
|---|---|
| An order that timed out and is then retracted gets no signal | True by reading: its future has already failed. It has no event, and cannot trade once `cancelAtEngines` has succeeded ([B20](b20-cancel-at-engines-full-queue.md)). The manual now says so. A callback for it would be a feature |
| A client with a replaced token stays open and only times out | Fixed with B22: the client closes |
| A small `event_ring_capacity` stalls sessions for seconds | Reproduced and fixed: [B164](b164-small-ring-delays-members.md) |
