# B73: after an upgrade from 0.2.0, a low Logon executed yesterday's FIX orders again

Found by a tester, a model, with the script `connectors/upgrade_low_logon_executes_orders_again`: long 60 lots instead of 30.

## Cause

Release 0.2.0 kept no `SendingTime`, so the cutoff for resent requests was the year 1970.

## Fix

Such a session gets an upper bound in place of the time: the first entry after the upgrade, plus the permitted clock skew. A restart refuses the resent
requests up to that bound, or up to its own Logon if that is earlier. `FixSessionUpgradeTest` shows it, and failed before. The script passes.

Using the bound as the time of the last request was dropped, because older requests are then ignored as answered, including those that were queued during the upgrade.

## Cost

Once, an engine that restarts its sequence gets a BusinessMessageReject for what it queued up to 121 s after the upgrade.
