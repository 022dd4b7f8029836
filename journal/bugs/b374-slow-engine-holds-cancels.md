# B374: one slow engine holds a member's cancels on a healthy engine

**Found by** a tester, a model, with the script `slow_engine_blocks_cancels`. 0.3.0 has it too.

**Symptom.** All replicas of one engine ran for under 1% of the time. The gateway stopped reading a session that sent orders to it, and that session's cancels on another engine took up to 8.2 s.

**Cause.** `BackPressureTimer` starts an overload only once the gateway has admitted its share of `max_requests_in_flight`, and a slow engine admits few requests.

**Attempt.** The overload also started after 0.8 s of back pressure, whatever the count. The test below then passed, as did `AdmissionControlTest` and `BackPressureTest`. It was not kept: by the code, it rejects the rest of any single
burst that takes over 0.8 s, which must only be delayed. The node cannot see whether the unread requests are a finite burst or hold a cancel. It was not run on real nodes.

**Test.** `BackPressureTimerTest.congestionThatAdmitsFewRequestsBecomesAnOverload` is expected to fail.

**Workaround.** With `max_requests_in_flight` at 1365, the script's cancels took at most 0.41 s.

## Fixed by flow control

The gateway now [reads ahead](../flow-control.md), so it sees whether a cancel waits, and a client with a window never sends a cancel behind such orders. `SlowEngineTest` replaces the test above. Its cancels took up to 7.7 s before. The script was not available for another run.
