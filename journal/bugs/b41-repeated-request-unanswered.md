# B41: a repeated request gets no response

Found by two testers, both models. A `MassCancel` that was repeated after a restart got no response. Neither did a refused order that was repeated after its account had been added.

**Cause.** The results were in each replica's memory, not in its snapshot. A refusal was not recorded at all, but computed again from the current accounts.

**Fix.** The results are part of `RequestDeduplicator`'s replicated state, at gateways and engines. The state machine now also responds to a refused request, so there is one source of results.

**Tests.** `SessionLifecycleTest.resultsAreRepeatedByALeaderThatStartsFromASnapshot` and `refusalIsRepeatedAfterItsAccountIsAdded`. The tester's scripts `clients/repeated_mass_cancel_unanswered`
and `design/refused_request_unanswered` pass.

**Cost.** Up to 590 KB in a snapshot, and an allocation for each refused request. Results from before the upgrade to 0.4.0 are not repeated, because 0.3.0 did not store them.
