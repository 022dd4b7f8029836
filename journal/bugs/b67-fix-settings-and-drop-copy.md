# B67: the FIX manual's settings, and gaps in the drop copy

Found by a tester, a model, without scripts. These are the FIX parts of that bug.

| How it showed | Cause | Fix |
|---|---|---|
| The manual's settings stopped QuickFIX C++ with "DataDictionary not defined" | That engine has no built-in dictionary | The manual names the setting, which `FixRecoveryTest` has always used |
| A drop copy lacked the rejects of unsupported, repeated and overloaded orders, and of unknown accounts | Only account events were copied | Those rejects are copied with their `ExecID` |
| A drop copy's replace and cancel reports had no `OrigClOrdID` | It was not passed on | It is |

`FixOrderEntryTest.dropCopyHasTheRejectsWithoutAnAccountEventAndTheOrigClOrdId` shows the last two, and failed before. There is no cost.
