# Unfinished designs

On the tapes of 0.2.0, four cases of `AllocationPolicyTest` have 2, 4, 3 and 6 false rejects, where 0.2.0 had at most 1, 1, 0 and 0.
17ccfe45 loosened those bounds. The likely cause is that an account's replaces now wait behind its parked orders; it was not isolated.

Each of these was committed and then reverted:

| Design | Commit | Why it is not in the product |
|---|---|---|
| Slices that outlast a stall | dadc91f7 | It fails four tests. A prototype had 285 instead of 1,629 false rejects with stalls, and 14 instead of 6 in a price move |
| Rejection by predicted queueing delay | 182f5ab4 | It fails 5 of its 12 tests. Rejections are logged, so it cannot shed five times a disk's capacity |
| Three nodes by default | 25724477 | The whole test suite was not run with it |

The first two commits have journal entries of their own.
