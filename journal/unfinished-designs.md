# Unfinished designs

Each of these was committed and then reverted:

| Design | Commit | Why it is not in the product |
|---|---|---|
| Slices that outlast a stall | dadc91f7 | [Target levels](stalls.md) replaced it |
| Rejection by predicted queueing delay | 182f5ab4 | It fails 5 of its 12 tests. Rejections are logged, so it cannot shed five times a disk's capacity |
| Three nodes by default | 25724477 | The whole test suite was not run with it |

The first two commits have journal entries of their own.
