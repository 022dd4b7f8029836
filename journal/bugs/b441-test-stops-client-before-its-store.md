# B441: `FixRecoveryTest` failed now and then on a resent acceptance

**Found by** a model, in one of four runs of the system tests, two at a time on one machine. It is a fault of the test, not of the product.

**How it showed.** In `refusedLogonsLoseNoFill`, the restarted client got the order's acceptance again, with `34=2` and `43=Y`, ahead of the first fill.

**Cause.** The gateway resends only what a client requests, so the client's store still expected number 2. QuickFIX C++ passes a message to the application before it stores the next number,
and the test stopped the process as soon as it had printed the acceptance.

**Fix.** The test waits until the store has the number. Its expectations are unchanged.

**Test.** The test itself. The race was not forced, so the cause is inferred from the message.
