# B130: an edited address was announced before its host restarted

- **Found by** a tester, a model, with the script `tokens/edited_addresses_announced_early`. The fix of B54 caused it.
- **Symptom.** After a running host got another address in `cluster.toml`, new clients' orders timed out and the desk got 503, with all nodes running.
- **Cause.** Nodes announced the file's addresses at once. That fix assumed that the old host is off when the file is edited.
- **Fix.** `CurrentAddresses` replaces an announced address only when the edited one is reachable and the announced one is not. With TLS, reachable includes a valid
  certificate for the name. An address that is announced for another replica is never adopted, since a probe does not identify the replica.
- **Tests.** `HostRenameTest.newClientReachesALeaderThatHasNotRestartedSinceTheEdit`, which failed before the fix, and `CurrentAddressesTest`.
  The script passes, also with all hosts edited, and so does that of B54. The probe with TLS was checked by hand, with edited ports.
- **Cost.** A thread in each process, with one `stat` every 500 ms. While an edit is pending, each round also opens one or two connections for each edited address.
  A move is announced up to about 1.5 s after the new host listens; later if more than 16 of its replicas' old addresses time out.
- **Limits, as in 0.3.0.** A node that starts announces its file's addresses, also those of a host that has not moved yet. Replicas that exchange addresses are announced
  correctly only by restarted nodes.
- **Dropped.** Probing within a directory request, which an unreachable address would delay.
