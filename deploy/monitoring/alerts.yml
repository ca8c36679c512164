groups:
  - name: tandemkv
    rules:
      # A leader that is not scraped is no outage. A replica must miss it too, or so many nodes
      # must be down or empty that none of its replicas may be left to say so. A leader that cannot
      # serve does not count.
      - alert: TandemKVShardUnavailable
        expr: >-
          sum by (cluster) (tandemkv_leaders - tandemkv_unavailable_shards)
          < max by (cluster) (tandemkv_cluster_shards)
          and (sum by (cluster) (tandemkv_leaderless_replicas) > 0
          or sum by (cluster) (tandemkv_unavailable_shards) > 0
          or count by (cluster) (up{job="tandemkv"} == 0 or tandemkv_has_cluster == 0)
          >= max by (cluster) (tandemkv_cluster_replicas_per_shard))
          or max by (cluster) (up{job="tandemkv"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A shard has no leader that can serve. `tandemkv status` says why."
          runbook: "Run `tandemkv status`, and start the nodes that it lists as down. operations.md has an action for each other reason."
      - alert: TandemKVNodeDown
        expr: >-
          up{job="tandemkv"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: "Read the log of the node, and start it. If it is gone for good, run `tandemkv node replace`, and then `tandemkv metrics-targets`."
      - alert: TandemKVClockWrong
        expr: >-
          tandemkv_clock_problem > 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} disagrees with the cluster. See `tandemkv status`."
          runbook: "Correct the clock of the machine, and check NTP. `tandemkv status` shows the offset, or that the node reaches too few nodes; start those."
      - alert: TandemKVShardDegraded
        expr: >-
          sum by (cluster) (tandemkv_degraded_shards) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards lack a replica. Add or replace a node."
          runbook: "`tandemkv status` names the node. Start it, or run `tandemkv node replace`."
      - alert: TandemKVCausalWritesLost
        expr: >-
          sum by (cluster) (increase(tandemkv_rolled_back_replies_total[5m])) > 0
          or sum by (cluster) (increase(tandemkv_lost_causal_writes_total[5m])) > 0
        for: 0s
        labels: {severity: info}
        annotations:
          summary: "A failover lost uncommitted causal writes."
          runbook: "The sessions are told of the loss. Find out from the logs why the leader failed."
      - alert: TandemKVReplicationBacklog
        expr: >-
          tandemkv_pending_entries > 50000
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} entries are uncommitted at {{ $labels.instance }}."
          runbook: "`tandemkv top` shows the shards. Check the disks and links of their followers, and end any `tandemkv shard throttle`."
      - alert: TandemKVRequestsRefused
        expr: >-
          rate(tandemkv_overloaded_replies_total[1m]) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is overloaded."
          runbook: "Look for hot keys in `tandemkv top` and for `slow request` in the log. Run `tandemkv shard transfer`, or add nodes."
      # A rolling restart moves each leadership two or three times.
      - alert: TandemKVFrequentElections
        expr: >-
          sum by (cluster) (increase(tandemkv_won_elections_total[15m]))
          > 4 * (max by (cluster) (tandemkv_cluster_shards) + 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Leaders change often. Look for a flapping node or link."
          runbook: "Find the node that restarts, pauses or loses packets, and run `tandemkv node drain` on it."
      - alert: TandemKVFastPathShareLow
        expr: >-
          sum by (cluster) (rate(tandemkv_fast_path_verdicts_total{role="leader", reason="none"}[5m]))
          / (sum by (cluster) (rate(tandemkv_fast_path_verdicts_total{role="leader"}[5m])) > 10) < 0.5
        for: 15m
        labels: {severity: info}
        annotations:
          summary: "Most strong writes wait for a commit. The label `reason` says why."
          runbook: "Look up the most frequent `reason` in monitoring.md. For conflicts, `tandemkv top` names the hot keys."
      - alert: TandemKVSlowDisk
        expr: >-
          histogram_quantile(0.99, sum by (le, cluster, instance) (rate(tandemkv_wal_sync_seconds_bucket[5m]))) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of WAL syncs is {{ $value }} s at {{ $labels.instance }}."
          runbook: "Look for other writers on the disk. If there are none, run `tandemkv node drain` and replace it."
      - alert: TandemKVNodeUnfit
        expr: >-
          tandemkv_unfit_to_lead{reason!="unstable"} > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} avoids leaderships: {{ $labels.reason }}."
          runbook: "`tandemkv status` says why. Repair its disk or the network between it and the clients, give it more CPU time, or run `tandemkv node drain`."
      # A single probation lasts at most 320 s.
      - alert: TandemKVNodeFlapping
        expr: >-
          avg_over_time(tandemkv_unfit_to_lead{reason="unstable"}[15m]) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} fails repeatedly, and so leads no shard."
          runbook: "Find the cause of the pauses, crashes or link failures in its log, or run `tandemkv node drain`."
      - alert: TandemKVLoopSaturated
        expr: >-
          avg_over_time(tandemkv_loop_busy_ratio[1m]) >= 0.95
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The event loop of {{ $labels.instance }} is saturated, so its clients queue or refuse requests."
          runbook: "If `loop_cpu_wait_ratio` is high, give the node a core of its own. Otherwise look for hot keys in `tandemkv status`, or add nodes."
      - alert: TandemKVLinksLimited
        expr: >-
          tandemkv_limited_links > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Bandwidth limits the replication from {{ $labels.instance }} to {{ $value }} peers."
          runbook: "Check the bandwidth from this node to its peers, and for other traffic on its links."
      - alert: TandemKVDataDamaged
        expr: >-
          tandemkv_damaged_replicas + tandemkv_conflicting_shards > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has damaged data that is not repaired yet."
          runbook: "Run `tandemkv status`, and see Damaged data in operations.md."
      - alert: TandemKVDiskAlmostFull
        expr: >-
          tandemkv_disk_available_bytes / tandemkv_disk_capacity_bytes < 0.2
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} will soon refuse writes that add data."
          runbook: "Enlarge the file system, or run `tandemkv node add`. Delete nothing in the data directory."
      - alert: TandemKVDiskFull
        expr: >-
          max_over_time(tandemkv_disk_full[1m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, so its replicas take no new data."
          runbook: "`tandemkv status` says what has filled it. Delete records or other programs' files, enlarge the file system, or run `tandemkv node add`."
      - alert: TandemKVShardConcentrated
        expr: >-
          min by (cluster) (tandemkv_concentrated_shards) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "The loss of one zone or machine would stop {{ $value }} shards."
          runbook: "`tandemkv status` names the zone or machine. Start, undrain or add nodes elsewhere."
      - alert: TandemKVCertificateExpiresSoon
        expr: >-
          tandemkv_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          runbook: "Run `tandemkv credentials issue`, for a gateway with each `--gateway-host`, and replace tls.crt and tls.key. No restart is needed."
      - alert: TandemKVCertificateExpiresNow
        expr: >-
          tandemkv_certificate_expiry_timestamp_seconds - time() < 3 * 86400
        for: 0s
        labels: {severity: critical}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has expired, or does within 3 days."
          runbook: "Renew it now with `tandemkv credentials issue`, for a gateway with each `--gateway-host`. After its end, open connections stay and new ones fail."
      - alert: TandemKVCredentialsNotReloaded
        expr: >-
          tandemkv_credentials_reload_failed > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use its changed credential files, and may not restart."
          runbook: "The log names the file and the fault. Correct it before the process restarts."
      - alert: TandemKVCertificatesRefused
        expr: >-
          rate(tandemkv_refused_certificates_total[1m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Connections to {{ $labels.instance }} keep failing to authenticate."
          runbook: "The log names the host and the reason, after `refused`. Give that host valid credentials, or block it."
      - alert: TandemKVVersionsDiffer
        expr: >-
          count by (cluster) (count by (cluster, version) (tandemkv_build_info)) > 1
        for: 1d
        labels: {severity: info}
        annotations:
          summary: "The nodes and gateways run {{ $value }} versions."
          runbook: "Finish the upgrade. `tandemkv status` lists the nodes by version."
      - alert: TandemKVGatewayDown
        expr: >-
          up{job="tandemkv-gateway"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} does not answer."
          runbook: "Read the log of the gateway, and start it."
      - alert: TandemKVGatewayAlmostFull
        expr: >-
          tandemkv_gateway_connections / tandemkv_gateway_max_connections > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} is near --max-connections."
          runbook: "Look for a client that leaks connections, raise `--max-connections`, or add a gateway."
      - alert: TandemKVArchiveBehind
        expr: >-
          min by (cluster) (tandemkv_archive_recovery_point_seconds) > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The archive lacks the writes of the last {{ $value | humanizeDuration }}."
          runbook: "Read the logs of the archivers, and start any part that is missing. After a start or a gap, it ends once `archive_shards_without_base` is 0."
      - alert: TandemKVArchiverDown
        expr: >-
          up{job="tandemkv-archive"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Archiver {{ $labels.instance }} does not answer."
          runbook: "Read the log of the archiver, and start it before the nodes' history ends. Unless its part has a spare, the archive does not advance."
      - alert: TandemKVArchiveGap
        expr: >-
          increase(tandemkv_archive_gaps_total[1h]) > 0
          or tandemkv_archive_shards_without_base > 0 and tandemkv_archive_last_cut > 0
        labels: {severity: warning}
        annotations:
          summary: "Archiver {{ $labels.instance }} has missed entries, so a period is not restorable."
          runbook: "It takes new bases by itself. Raise `history_bytes`, or add parts if the archivers cannot keep up."
      - alert: TandemKVArchiveBaseOverdue
        expr: >-
          tandemkv_archive_oldest_base_seconds > 2 * tandemkv_archive_base_interval_seconds
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Archiver {{ $labels.instance }} has no recent base of some shard."
          runbook: "Read the log of the archiver. Without new bases, restores take longer and nothing is pruned."
      - alert: TandemKVStandbyBehind
        expr: >-
          tandemkv_standby_lag_seconds > 30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The standby lacks the writes of the last {{ $value | humanizeDuration }}."
          runbook: "Read the log of `tandemkv standby follow`, and start any part that is missing. It also fires during the first load, and while the archive is behind."
      - alert: TandemKVClientRequestsFail
        expr: >-
          sum by (cluster, instance) (rate(tandemkv_client_errors_total{code=~"unavailable|indeterminate|overloaded|unauthorized"}[1m])) > 0
          or sum by (cluster, instance) (rate(tandemkv_client_errors_total{code="invalid_argument"}[1m]))
          > sum by (cluster, instance) (rate(tandemkv_client_request_seconds_count[1m])) / 2
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Requests of {{ $labels.instance }} keep failing."
          runbook: "If no other alert fires, check the network between this machine and the nodes. For `unauthorized`, check its credentials. If most get `invalid_argument`, its cluster may have been replaced; restart it."
