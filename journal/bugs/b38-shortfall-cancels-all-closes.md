# B38: a small shortfall cancelled every close of an account's hedges, in one entry

**Found by** a tester, a model.

**Symptom.** A shortfall of 100 cancelled 11 closes, one of which froze nothing. With 600,000 closes, other members waited for seconds.

**Cause.** The cancel was by account, and did not use the `BatchScheduler`. A reserve that could not grow took the same path.

**Fix.** `CloseCancels` visits the closes from the oldest, and keeps each that fits the cap together with those before it. A large account takes steps of 512 closes.
Removing the newest until the reserve falls was rejected on paper: closes of opposite legs share the reserve, so neither lowers it alone.

**Tests.** `CloseFundingTest.shortfallCancelsOnlyTheNewestClosesThatRaiseTheReserve` and `StepTest.shortfallCancelsClosesInSteps`.

**Scripts.** The tester's `orders/shortfall_cancels_all_hedge_closes` and `orders/hedge_closes_cancelled_in_one_batch` pass.

**Cost.** One search for each visited close. The first entry still lists the keys of the account's closes.
