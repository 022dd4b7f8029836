# S15: two leads on the close reserve

A tester, a model, found both by reading. Neither was reproduced, and neither change has a test of its own.

| Lead | Change |
|---|---|
| An inexact bound or a new mark can raise the need at a fill. The gateway took the whole rise for freed margin, and new closes relied on it until the shard's response | It requests at most what the fill has freed, and claims the rest |
| `CloseCancels` ran up to 1,024 searches in one entry | It runs at most 64. An account with more orders takes a step of at least 1 ms for each 64 |
