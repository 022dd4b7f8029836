# B93: the systemd units did not wait for the data volumes

- **Found by** a tester, a model, as a lead. It was confirmed in the generated units, and **not reproduced** under a running systemd.
- **Cause.** A service waits for local file systems, but not for one with `nofail` or `_netdev`. A node takes the empty mount point for a replaced disk, and if that
  happens on all hosts, the cluster starts from its opening data.
- **Fix.** Each unit has `RequiresMountsFor` for its write-ahead log, its replicas' directories and their archives.
- **Test.** `ClusterCommandTest` checks the lines. Units that are installed already get them from `cluster place`.
