groups:
  - name: tandemkv
    rules:
      - alert: TandemKVShardUnavailable
        expr: >-
          sum by (cluster) (tandemkv_leaders) < max by (cluster) (tandemkv_cluster_shards)
          or max by (cluster) (up{job="tandemkv"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A shard has no leader. `tandemkv status` says why."
      - alert: TandemKVNodeDown
        expr: >-
          up{job="tandemkv"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: TandemKVClockWrong
        expr: >-
          tandemkv_clock_problem > 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} disagrees with the cluster. See `tandemkv status`."
      - alert: TandemKVShardDegraded
        expr: >-
          sum by (cluster) (tandemkv_degraded_shards) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards lack a replica. Add or replace a node."
      - alert: TandemKVCausalWritesLost
        expr: >-
          sum by (cluster) (increase(tandemkv_rolled_back_replies_total[5m])) > 0
          or sum by (cluster) (increase(tandemkv_lost_causal_writes_total[5m])) > 0
        for: 0s
        labels: {severity: info}
        annotations:
          summary: "A failover lost uncommitted causal writes."
      - alert: TandemKVReplicationBacklog
        expr: >-
          tandemkv_pending_entries > 50000
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} entries are uncommitted at {{ $labels.instance }}."
      - alert: TandemKVRequestsRefused
        expr: >-
          rate(tandemkv_overloaded_replies_total[1m]) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is overloaded."
      - alert: TandemKVFrequentElections
        expr: >-
          sum by (cluster) (increase(tandemkv_won_elections_total[15m]))
          > 2 * max by (cluster) (tandemkv_cluster_shards)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Leaders change often. Look for a flapping node or link."
      - alert: TandemKVFastPathShareLow
        expr: >-
          sum by (cluster) (rate(tandemkv_fast_path_verdicts_total{role="leader", reason="none"}[5m]))
          / (sum by (cluster) (rate(tandemkv_fast_path_verdicts_total{role="leader"}[5m])) > 10) < 0.5
        for: 15m
        labels: {severity: info}
        annotations:
          summary: "Most strong writes wait for a commit. The label `reason` says why."
      - alert: TandemKVSlowDisk
        expr: >-
          histogram_quantile(0.99, sum by (le, cluster, instance) (rate(tandemkv_wal_sync_seconds_bucket[5m]))) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of WAL syncs is {{ $value }} s at {{ $labels.instance }}."
      - alert: TandemKVDiskAlmostFull
        expr: >-
          tandemkv_disk_available_bytes / tandemkv_disk_capacity_bytes < 0.15
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} stops when its disk is full."
