# Example Prometheus alert rules. monitoring.md has the scrape configuration that they assume.
groups:
  - name: tidemark-availability
    rules:
      - alert: TidemarkGroupHasNoLeader
        expr: count by (group) (up{job="tidemark"}) unless count by (group) (tidemark_leader == 1)
        for: 15s
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.group }} has no leader. Start its stopped replicas." }
      - alert: TidemarkRestoreRequired
        expr: max(tidemark_restore_required) == 1
        labels: { severity: critical }
        annotations: { summary: "A group has lost committed entries, and all groups have stopped. operations.md describes the restore." }
      - alert: TidemarkReplicaNotReady
        expr: up{job="tidemark"} == 0 or tidemark_ready == 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} of {{ $labels.group }} is down or has not caught up." }
      - alert: TidemarkFrequentElections
        expr: max by (group) (increase(tidemark_leader_changes_total[10m])) > 3
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.group }} keeps changing its leader. Check its disks, CPU and network." }
      - alert: TidemarkClockSkew
        expr: abs(tidemark_clock_skew_seconds) > 2
        for: 15s
        labels: { severity: warning }
        annotations: { summary: "The clock at {{ $labels.instance }} differs from those of its peers by {{ $value | humanizeDuration }}. Synchronize it." }
      - alert: TidemarkGatewayFenced
        expr: max(tidemark_lost_gateways and tidemark_leader == 1) > 0
        labels: { severity: critical }
        annotations: { summary: "{{ $value }} gateways are fenced, and their orders have been cancelled." }
      - alert: TidemarkCertificateExpiring
        expr: min(tidemark_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: warning }
        annotations: { summary: "A TLS certificate expires in {{ $value | humanizeDuration }}. security.md describes the renewal." }
      - alert: TidemarkChannelBacklog
        expr: max by (group) (tidemark_channel_backlog_bytes) > 8e6
        for: 30s
        labels: { severity: warning }
        annotations: { summary: "Another group is not acknowledging the messages of {{ $labels.group }}." }
      - alert: TidemarkHeapNearlyFull
        expr: tidemark_heap_used_bytes / tidemark_heap_max_bytes > 0.9
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} uses over 90% of its heap limit." }

  - name: tidemark-orders
    rules:
      - alert: TidemarkOrderCapacityNearlyUsed
        expr: max by (group) ((tidemark_live_orders or tidemark_book_orders) / tidemark_order_capacity) > 0.7
        for: 10s
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.group }} holds over 70% of the orders that its memory allows." }
      - alert: TidemarkAcceptLatencyHigh
        expr: histogram_quantile(0.99, sum by (group, le) (rate(tidemark_accept_latency_seconds_bucket[1m]))) > 0.05
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "Accept p99 at {{ $labels.group }} is {{ $value | humanizeDuration }}." }
      - alert: TidemarkFalseRejects
        expr: |
          sum(rate(tidemark_rejects_total{reason=~"credit_unavailable|gateway_fenced|engine_unavailable|overloaded"}[5m]))
            / sum(rate(tidemark_orders_total[5m])) > 1e-5
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Over 1 in 100,000 orders is rejected for a cause inside the cluster." }
      - alert: TidemarkSliceMisses
        expr: sum(rate(tidemark_slice_misses_total[5m])) / sum(rate(tidemark_orders_total[5m])) > 0.25
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Over 25% of orders need the ledger or an engine for credit. A member may be near its funds or a limit." }

  - name: tidemark-archive
    rules:
      - alert: TidemarkArchiveDiskFilling
        expr: >-
          tidemark_archive_disk_free_bytes / tidemark_archive_disk_size_bytes < 0.2
            or predict_linear(tidemark_archive_disk_free_bytes[1d], 3 * 86400) < 0
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "The archive's disk at {{ $labels.instance }} is over 80% full, or will be full within 3 days." }
      - alert: TidemarkArchiveDiskLow
        expr: tidemark_archive_disk_free_bytes / tidemark_archive_disk_size_bytes < 0.05
        labels: { severity: critical }
        annotations: { summary: "The archive's disk at {{ $labels.instance }} is over 95% full. A full disk stops the replica." }
      - alert: TidemarkArchiveIncomplete
        expr: tidemark_archive_missing_segments > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} lacks {{ $value }} archive files. Replace no other disk of its group." }
      - alert: TidemarkArchiveBacklog
        expr: tidemark_archive_pending_segments > 16
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $value }} archive segments at {{ $labels.instance }} wait in memory for two disks." }

  - name: tidemark-risk
    rules:
      - alert: TidemarkMarginCall
        expr: sum(tidemark_members_in_margin_call and tidemark_leader == 1) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} members are in a margin call." }
      - alert: TidemarkCreditInDoubt
        expr: sum(tidemark_in_doubt_cents and tidemark_leader == 1) / 100 > 0
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "{{ $value | humanize }} of members' funds is held by unreachable groups." }
      - alert: TidemarkPriceFeedStale
        expr: max by (group) (tidemark_stale_engines and tidemark_leader == 1) > 0
        for: 10s
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.group }} lacks current prices of {{ $value }} engines, so it withholds credit and withdrawals." }
      - alert: TidemarkPricesStale
        expr: max by (group) (tidemark_stale_contracts and tidemark_leader == 1) > 0 unless max by (group) ((tidemark_stale_engines + tidemark_stale_outside_feeds) and tidemark_leader == 1) > 0
        for: 10s
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.group }} lacks current prices of {{ $value }} contracts, because two engines cannot reach each other." }
      - alert: TidemarkOutsideFeedStale
        expr: max(tidemark_stale_outside_feeds and tidemark_leader == 1) > 0
        labels: { severity: critical }
        annotations: { summary: "{{ $value }} products reject orders because their outside feed has stopped. See `desk leads`, and restart the feed or run `desk mark-source PRODUCT trades`." }
      - alert: TidemarkLeadIdle
        expr: max(tidemark_idle_leads and tidemark_leader == 1) > 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "The lead of {{ $value }} products is idle while other contracts trade. See `desk leads`, and roll with `desk lead`." }
      - alert: TidemarkCorrectionSlow
        expr: max by (group) (tidemark_correction_pass_seconds and tidemark_leader == 1) > 2
        labels: { severity: critical }
        annotations: { summary: "The latest revaluation at {{ $labels.group }} exceeded the 2 s correction cycle." }
      - alert: TidemarkChangeIncomplete
        expr: max(tidemark_changes_in_progress and tidemark_leader == 1) > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "A change is not in force everywhere. 'tidemark desk history' names the groups." }
