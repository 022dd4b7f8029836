# B207: a FIX session's cancel was refused as `overloaded`

**Found by** a model that compared the pages of the manual. Release 0.3.0 promised that cancels have no limit, and a later edit had only added the exception to the text.

**Symptom.** With 131,072 requests of a session unanswered, as with replaces at a paused engine, a cancel got an OrderCancelReject and its order stayed.

**Cause.** The session's limit applied to cancels and replaces alike.

**Fix.** It applies only to replaces. The gateway already bounds unanswered cancels: one for each live order, and 2,048 repetitions.

**Test.** `FixOrderEntryTest.cancelPassesTheLimitOfUnansweredRequests`. Without the fix the cancel gets a reject. No script on real processes was run.

**Cost.** A session can have up to 67,584 more unanswered requests.
