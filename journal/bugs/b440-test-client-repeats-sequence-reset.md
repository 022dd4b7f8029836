# B440: `StoredDataTest` failed now and then on a repeated FIX report

**Found by** CI, in one of about ten full runs. It is a fault of the test's client, not of the product.

**How it showed.** After the two unconfirmed reports of the fixture of 0.1.0, the client got the first one again, with `34=2` and `97=Y`, in place of the response to its cancel.

**Cause.** Only a second reset gives that number. `FixClient` passed `141=Y` to QuickFIX/J as a `LogonTag`, which goes into every Logon. So any reconnection, as after a handover on a busy machine, reset the
sequences again, and the gateway sent the unconfirmed reports again, as docs/fix.md promises. CI kept no log of the client, so what ended that connection is unknown. Eight runs on two busy cores had no reconnection.

**Fix.** `FixClient` sends the flag only until it has received a Logon. The test expects the same messages as before.

**Test.** `StoredDataTest.clusterContinuesFromTheDataOfARelease` now drops its connection before the cancel. Without the fix, it fails with the message that CI printed.

**Wrong guess.** That the replicas of the fixture of 0.2.0 differed in a confirmation. The report's `TransactTime` showed that it was the fixture of 0.1.0.
