# B163: the result of a mass cancel preceded its events

Found by a tester, a model, with the script `clients2/mass_cancel_result_overtakes_events`: in 50 of 50 calls the future completed before the listener had the 10 `cancelled` events.

**Cause.** The result was written while the entry was applied, and events wait for the session's next poll.

**Fix.** A successful result waits until the session has sent the events that precede it. Later results wait behind it: a first version let refusals overtake, which `UncommittedEntryTest` caught.

**Test.** `SessionLifecycleTest.resultOfAMassCancelFollowsItsEvents` failed before. The script passes.

**Cost.** A client that is behind gets the result only when it has caught up. The cancel itself is not delayed.
