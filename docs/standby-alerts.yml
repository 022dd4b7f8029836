# Example Prometheus alert rules for a standby. They assume a job tidemark-standby that scrapes its address.
groups:
  - name: tidemark-standby
    rules:
      - alert: TidemarkStandbyLags
        expr: tidemark_standby_lag_seconds > 2 or up{job="tidemark-standby"} == 0
        for: 15s
        labels: { severity: critical }
        annotations: { summary: "The loss of the first site would lose over 2 s. The standby's log names the group." }
      - alert: TidemarkStandbyNotVerified
        expr: time() - tidemark_standby_verified_timestamp_seconds > 900
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The standby has verified no recent checkpoint, so it deletes no file." }
      - alert: TidemarkStandbyDiskFills
        expr: predict_linear(tidemark_standby_disk_free_bytes[1h], 4 * 3600) < 0
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "The standby's disk will be full within 4 hours." }
