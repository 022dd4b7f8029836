# B72: QuickFIX C++ lost fills at midnight if its clock was ahead

Found by a tester, a model, with the script `connectors/cpp_loses_fills_at_midnight`: 0 of 3 fills arrived, without a notice.

## Cause

The engine restarted at its own midnight, and counted the Logout of each refused Logon. At the gateway's midnight its low Logon was taken for a restart,
which put the fills below the number that it expected. A later TestRequest confirmed them.

## Fix

That of [B25](b25-fix-silent-loss-of-fills.md): until the client accepts a Logon, each one moves the unconfirmed reports behind itself.
`FixDeliveryTest.engineThatCountedLogoutsBeforeMidnightGetsItsFill` shows this trigger, and was written after that fix. The script passes.

## Cost

The engine is still refused until the gateway's midnight. The orders that it queues meanwhile get a BusinessMessageReject, because its Logout shows a [mismatch](b05-fix-orders-executed-again.md).
