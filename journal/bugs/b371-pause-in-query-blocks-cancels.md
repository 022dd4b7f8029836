# B371: a pause during a member's query blocked its cancels for 50 times as long

**Found by** a tester, a model, with the script `pause_in_query_blocks_cancels`.

**Symptom.** After a pause of 300 ms, one member's orders and cancels waited for 15 s.

**Cause.** A query's wall time was charged to the member's 2% of the event loop without a bound. Its next query then waited, and with it every later frame of that connection.

**Fix.** One query counts for at most 10 ms, so the next waits for at most 0.5 s.

**Test.** `BackPressureTest.pauseDuringAQueryDelaysTheNextOneByABoundedTime` failed before.

**Cost.** A member whose queries really take over 10 ms each gets more than 2%.
