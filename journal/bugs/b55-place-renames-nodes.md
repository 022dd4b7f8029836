# B55: `cluster place` renamed the nodes

- **Found by** a tester, a model, with the script `operator/place_renames_nodes_after_crash`.
- **Symptom.** With an unchanged `--nodes 6`, node-0 to node-5 got other hosts. After a crash, every node then refused its replicas, whose write-ahead log belonged to another name.
- **Cause.** `ReplicaPlacement.planMove` numbered the hosts by their first replica, while a new cluster numbers them by `--hosts`.
- **Fix.** A host that has a shared process keeps its name. The others get unused numbers.
- **Test.** `ReplicaPlacementTest.moveKeepsTheProcessNameOfEachHost`. The script passes. There is no cost.
