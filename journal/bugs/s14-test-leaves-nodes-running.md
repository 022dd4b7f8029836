# S14: a test left nodes running

- **Found by** a tester, a model: after each CI run, two shared nodes of one test cluster were still running. **Reproduced and fixed.** `cluster stop` is not at fault.
- **Evidence.** The log of each leaked node began with several lines `... is in use by another process`.
- **Cause.** `UpgradeTest.interruptUpgrade` started a process for each replica, which for a fixture with shared nodes started each node several times. One start took the
  directory locks, but the pid file named the last. The test's kill and its cleanup therefore missed the survivor, so the upgrade was often not interrupted either.
- **Fix.** The test starts each process once. `NodeProcess.start` refuses a process that is running, so the same mistake now fails a test.
- **Test.** The second start in `HostRenameTest`. No node remains after `UpgradeTest`.
