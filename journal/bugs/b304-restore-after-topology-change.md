# B304: the documented restore on several hosts failed after a change of the topology

**Found by** a tester, a model, as a lead. It was reproduced on three hosts in network namespaces, with TLS.

**How it showed.** After a host was renamed, its node exited with `cannot listen on` the former address. After `cluster place`, the installed units named processes that
the backup's `cluster.toml` lacks, and all exited with 2. No data was lost.

**Cause.** The backup has the `cluster.toml`, certificates and units of its time, and the manual did not say so.

**Fix.** The steps keep the current `tls/`, repeat later changes of addresses and settings, and install the backup's units. Both restores then gave the backup's balances.
Copying the current `cluster.toml` would be shorter, but an earlier release refuses its new settings, and a backup of killed nodes needs its own process names.

**Test.** The steps for a host's files are now commands, and `ClusterCommandTest.manualsRestoreOfAHostWorksAfterAPlacementAndARenaming` runs them from the manual after a `cluster place` and a new certificate.
It checks that the installed units name exactly the restored host's processes, and that the new name has its key. It starts no node and no systemd.

**Why there is no fix in code.** No program takes part in a restore. A node that gets a former address or an unknown process name exits and names it, and changes no data.
It cannot know the later address, and running another process's replicas under a unit's name could skip the write-ahead log of a backup of killed nodes. A `restore` command would be a new feature with the same steps.
