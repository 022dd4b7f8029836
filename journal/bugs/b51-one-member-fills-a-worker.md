# B51: one member delays the kill switch and others' cancels

Found by a tester, a model. Directory requests on 60 connections delayed another member's cancel-all and the kill switch by over 10 s. So did 300 abandoned resumes another member's resume.

**Cause.** A replica's background threads ran their tasks first in, first out, and the limits were for each connection. Directories shared a thread with admin calls. Tasks of closed connections still ran.

**Fix.** `FairExecutor` runs users in turn, for directories, admin calls and the regeneration of events. Directories have two threads for the whole process, which also bounds their memory.
A task of a closed connection is skipped. Regenerated events that wait for a client count toward the `InputBudget`.

**Tests.** `AccessControlTest.directoryRequestsOfOneMemberDelayAnothersByOneTask`, `EventStreamTest.resumesOfOneMemberDelayAnothersByOneReadAndAbandonedOnesAreNotRead`.
The tester's scripts `clients/directory_flood_blocks_cancel_all` and `clients/abandoned_resumes_block_members` pass.
