rule_files: [../../deploy/monitoring/alerts.yml]
evaluation_interval: 10s
tests:
  - name: only one machine is scraped
    interval: 10s
    input_series:
      - {series: 'up{cluster="game", job="tandemkv", instance="1"}', values: "1x12"}
      - {series: 'tandemkv_cluster_shards{cluster="game", job="tandemkv", instance="1"}', values: "6x12"}
      - {series: 'tandemkv_cluster_replicas_per_shard{cluster="game", job="tandemkv", instance="1"}', values: "3x12"}
      - {series: 'tandemkv_leaders{cluster="game", job="tandemkv", instance="1"}', values: "2x12"}
      - {series: 'tandemkv_unavailable_shards{cluster="game", job="tandemkv", instance="1"}', values: "0x12"}
      - {series: 'tandemkv_leaderless_replicas{cluster="game", job="tandemkv", instance="1"}', values: "0x12"}
    promql_expr_test:
      - expr: count(ALERTS{alertname="TandemKVShardUnavailable", alertstate="firing"})
        eval_time: 2m
        exp_samples: []
  - name: a leader serves, but its metrics are unreachable
    interval: 10s
    input_series:
      - {series: 'up{cluster="game", job="tandemkv", instance="1"}', values: "1x12"}
      - {series: 'tandemkv_cluster_shards{cluster="game", job="tandemkv", instance="1"}', values: "6x12"}
      - {series: 'tandemkv_cluster_replicas_per_shard{cluster="game", job="tandemkv", instance="1"}', values: "3x12"}
      - {series: 'tandemkv_leaders{cluster="game", job="tandemkv", instance="1"}', values: "2x12"}
      - {series: 'tandemkv_unavailable_shards{cluster="game", job="tandemkv", instance="1"}', values: "0x12"}
      - {series: 'tandemkv_leaderless_replicas{cluster="game", job="tandemkv", instance="1"}', values: "0x12"}
      - {series: 'up{cluster="game", job="tandemkv", instance="2"}', values: "0x12"}
    promql_expr_test:
      - expr: count(ALERTS{alertname="TandemKVShardUnavailable", alertstate="firing"})
        eval_time: 2m
        exp_samples: []
  - name: one replica is cut off from its leader
    interval: 10s
    input_series:
      - {series: 'up{cluster="game", job="tandemkv", instance="1"}', values: "1x12"}
      - {series: 'tandemkv_cluster_shards{cluster="game", job="tandemkv", instance="1"}', values: "6x12"}
      - {series: 'tandemkv_cluster_replicas_per_shard{cluster="game", job="tandemkv", instance="1"}', values: "3x12"}
      - {series: 'tandemkv_leaders{cluster="game", job="tandemkv", instance="1"}', values: "6x12"}
      - {series: 'tandemkv_unavailable_shards{cluster="game", job="tandemkv", instance="1"}', values: "0x12"}
      - {series: 'tandemkv_leaderless_replicas{cluster="game", job="tandemkv", instance="1"}', values: "0x12"}
      - {series: 'tandemkv_leaderless_replicas{cluster="game", job="tandemkv", instance="2"}', values: "6x12"}
    promql_expr_test:
      - expr: count(ALERTS{alertname="TandemKVShardUnavailable", alertstate="firing"})
        eval_time: 2m
        exp_samples: []
  - name: a shard has lost its majority
    interval: 10s
    input_series:
      - {series: 'up{cluster="game", job="tandemkv", instance="1"}', values: "1x12"}
      - {series: 'tandemkv_cluster_shards{cluster="game", job="tandemkv", instance="1"}', values: "6x12"}
      - {series: 'tandemkv_cluster_replicas_per_shard{cluster="game", job="tandemkv", instance="1"}', values: "3x12"}
      - {series: 'tandemkv_leaders{cluster="game", job="tandemkv", instance="1"}', values: "0x12"}
      - {series: 'tandemkv_unavailable_shards{cluster="game", job="tandemkv", instance="1"}', values: "0x12"}
      - {series: 'tandemkv_leaderless_replicas{cluster="game", job="tandemkv", instance="1"}', values: "6x12"}
    promql_expr_test:
      - expr: count(ALERTS{alertname="TandemKVShardUnavailable", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{value: 1}]
  - name: a leader cannot commit
    interval: 10s
    input_series:
      - {series: 'tandemkv_cluster_shards{cluster="game", job="tandemkv", instance="1"}', values: "6x12"}
      - {series: 'tandemkv_leaders{cluster="game", job="tandemkv", instance="1"}', values: "6x12"}
      - {series: 'tandemkv_unavailable_shards{cluster="game", job="tandemkv", instance="1"}', values: "1x12"}
    promql_expr_test:
      - expr: count(ALERTS{alertname="TandemKVShardUnavailable", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{value: 1}]
  - name: a deposed leader cannot commit, and its successor serves
    interval: 10s
    input_series:
      - {series: 'tandemkv_cluster_shards{cluster="game", job="tandemkv", instance="1"}', values: "6x12"}
      - {series: 'tandemkv_leaders{cluster="game", job="tandemkv", instance="1"}', values: "6x12"}
      - {series: 'tandemkv_unavailable_shards{cluster="game", job="tandemkv", instance="1"}', values: "0x12"}
      - {series: 'tandemkv_leaders{cluster="game", job="tandemkv", instance="2"}', values: "1x12"}
      - {series: 'tandemkv_unavailable_shards{cluster="game", job="tandemkv", instance="2"}', values: "1x12"}
    promql_expr_test:
      - expr: count(ALERTS{alertname="TandemKVShardUnavailable", alertstate="firing"})
        eval_time: 2m
        exp_samples: []
  - name: all replicas of a shard are down
    interval: 10s
    input_series:
      - {series: 'up{cluster="game", job="tandemkv", instance="1"}', values: "1x12"}
      - {series: 'tandemkv_cluster_shards{cluster="game", job="tandemkv", instance="1"}', values: "6x12"}
      - {series: 'tandemkv_cluster_replicas_per_shard{cluster="game", job="tandemkv", instance="1"}', values: "3x12"}
      - {series: 'tandemkv_leaders{cluster="game", job="tandemkv", instance="1"}', values: "3x12"}
      - {series: 'tandemkv_unavailable_shards{cluster="game", job="tandemkv", instance="1"}', values: "0x12"}
      - {series: 'tandemkv_leaderless_replicas{cluster="game", job="tandemkv", instance="1"}', values: "0x12"}
      - {series: 'up{cluster="game", job="tandemkv", instance="4"}', values: "0x12"}
      - {series: 'up{cluster="game", job="tandemkv", instance="5"}', values: "0x12"}
      - {series: 'up{cluster="game", job="tandemkv", instance="6"}', values: "0x12"}
    promql_expr_test:
      - expr: count(ALERTS{alertname="TandemKVShardUnavailable", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{value: 1}]
  - name: all replicas of a shard are down or empty
    interval: 10s
    input_series:
      - {series: 'up{cluster="game", job="tandemkv", instance="1"}', values: "1x12"}
      - {series: 'tandemkv_cluster_shards{cluster="game", job="tandemkv", instance="1"}', values: "6x12"}
      - {series: 'tandemkv_cluster_replicas_per_shard{cluster="game", job="tandemkv", instance="1"}', values: "3x12"}
      - {series: 'tandemkv_leaders{cluster="game", job="tandemkv", instance="1"}', values: "3x12"}
      - {series: 'tandemkv_unavailable_shards{cluster="game", job="tandemkv", instance="1"}', values: "0x12"}
      - {series: 'tandemkv_leaderless_replicas{cluster="game", job="tandemkv", instance="1"}', values: "0x12"}
      - {series: 'tandemkv_has_cluster{cluster="game", job="tandemkv", instance="4"}', values: "0x12"}
      - {series: 'up{cluster="game", job="tandemkv", instance="5"}', values: "0x12"}
      - {series: 'up{cluster="game", job="tandemkv", instance="6"}', values: "0x12"}
    promql_expr_test:
      - expr: count(ALERTS{alertname="TandemKVShardUnavailable", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{value: 1}]
  - name: one node has a hung disk, one flaps, and one has had a single probation
    interval: 1m
    input_series:
      - {series: 'tandemkv_unfit_to_lead{cluster="game", instance="1", reason="slow_wal"}', values: "1x30"}
      - {series: 'tandemkv_unfit_to_lead{cluster="game", instance="2", reason="unstable"}', values: "1x30"}
      - {series: 'tandemkv_unfit_to_lead{cluster="game", instance="3", reason="unstable"}', values: "0x15 1x5 0x10"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS)
        eval_time: 21m
        exp_samples:
          - {labels: '{alertname="TandemKVNodeUnfit", instance="1"}', value: 1}
          - {labels: '{alertname="TandemKVNodeFlapping", instance="2"}', value: 1}
  - name: one event loop is saturated, one is busy, and one has had a burst
    interval: 1m
    input_series:
      - {series: 'tandemkv_loop_busy_ratio{cluster="game", instance="1"}', values: "1x10"}
      - {series: 'tandemkv_loop_busy_ratio{cluster="game", instance="2"}', values: "0.8x10"}
      - {series: 'tandemkv_loop_busy_ratio{cluster="game", instance="3"}', values: "0.2x4 1 0.2x4"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TandemKVLoopSaturated", instance="1"}', value: 1}
  - name: the cluster of one client was replaced, and another has a few invalid requests
    interval: 10s
    input_series:
      - {series: 'tandemkv_client_errors_total{cluster="game", instance="1", code="invalid_argument"}', values: "0+100x30"}
      - {series: 'tandemkv_client_request_seconds_count{cluster="game", instance="1", consistency="strong"}', values: "0+100x30"}
      - {series: 'tandemkv_client_errors_total{cluster="game", instance="2", code="invalid_argument"}', values: "0+10x30"}
      - {series: 'tandemkv_client_request_seconds_count{cluster="game", instance="2", consistency="strong"}', values: "0+100x30"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="TandemKVClientRequestsFail", instance="1"}', value: 1}
  - name: one archive is current, and another has a gap, an overdue base and a stopped part
    interval: 1m
    input_series:
      - {series: 'tandemkv_archive_recovery_point_seconds{cluster="current", instance="1"}', values: "2x20"}
      - {series: 'tandemkv_archive_gaps_total{cluster="current", instance="1"}', values: "0x20"}
      - {series: 'tandemkv_archive_oldest_base_seconds{cluster="current", instance="1"}', values: "90000x20"}
      - {series: 'tandemkv_archive_base_interval_seconds{cluster="current", instance="1"}', values: "86400x20"}
      - {series: 'tandemkv_archive_recovery_point_seconds{cluster="game", instance="2"}', values: "2+60x20"}
      - {series: 'tandemkv_archive_gaps_total{cluster="game", instance="2"}', values: "0x5 1x15"}
      - {series: 'tandemkv_archive_oldest_base_seconds{cluster="game", instance="2"}', values: "180000x20"}
      - {series: 'tandemkv_archive_base_interval_seconds{cluster="game", instance="2"}', values: "86400x20"}
      - {series: 'tandemkv_archive_shards_without_base{cluster="game", instance="3"}', values: "1x20"}
      - {series: 'tandemkv_archive_last_cut{cluster="game", instance="3"}', values: "500x20"}
      - {series: 'tandemkv_standby_lag_seconds{cluster="current", instance="5"}', values: "3x20"}
      - {series: 'tandemkv_standby_lag_seconds{cluster="game", instance="6"}', values: "3+60x20"}
      - {series: 'up{cluster="game", instance="4", job="tandemkv-archive"}', values: "0x20"}
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TandemKVArchiveBehind", cluster="game"}', value: 1}
          - {labels: '{alertname="TandemKVArchiveGap", cluster="game"}', value: 2}
          - {labels: '{alertname="TandemKVArchiveBaseOverdue", cluster="game"}', value: 1}
          - {labels: '{alertname="TandemKVStandbyBehind", cluster="game"}', value: 1}
          - {labels: '{alertname="TandemKVArchiverDown", cluster="game"}', value: 1}
