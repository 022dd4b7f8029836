# B253: in a lasting overload, the Java client failed some cancels as not sent and delayed others

**Found by** a tester, a model, with the script `cancel_latency_in_lasting_overload`: up to 600 orders a millisecond for 60 s, and five cancels a second.

**Symptom.** In two runs, 3 of 48 and 4 of 111 cancels failed with a full queue, and the slowest took 3.9 and 2.8 s.

**Cause.** The window could grow to the core's whole queue. Whenever the refusals had ended, the backlog was sent at once after 3 s.

**Fix.** [B252](b252-mass-cancel-fails-in-flood.md) reserves slots for cancels, and [B62](b62-cancels-behind-excess.md) no longer sends the backlog to a gateway that is working. Their tests cover it.

**Script.** It passes. No cancel failed, and the slowest took 0.97 s, the first seconds included.

**Cost.** A new order can wait in the client for its whole request timeout instead of 3 s.
