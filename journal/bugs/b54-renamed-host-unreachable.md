# B54: a renamed host took leaderships that no client could reach

- **Found by** a tester, a model, with the script `operator/renamed_host_leads_unreachable`.
- **Symptom.** All replicas were ready, but orders and the kill switch failed from 10 s after the new host's start until the rolling restart of the others.
- **Cause.** A node announced the addresses that it had read at its start, and a client asked each connection for them only once.
- **Fix.** The directory and the console's list of nodes use `CurrentAddresses`, which reads the topology file again when it has changed. The documented steps edit that file
  everywhere before the new host starts. A client without a leader repeats its request every 5 s.
  The first version announced an edit at once, which caused [B130](b130-edited-addresses-announced-early.md); now the replica must have moved.
- **Test.** `HostRenameTest`. The script passes.
- **Cost.** See B130.
- **Limits.** A client of an earlier release still asks only once for each connection, so one that has seen a longer outage since it connected waits for the rolling restart.
  The peers open connections to the new address only after that restart; until then they use those that the new host opens.
- **Dropped.** Learning addresses in the peer handshake. It changes the protocol, and behind a proxy or NAT a node's own view of its address is the wrong one to announce.
