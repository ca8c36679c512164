# The outage alert was silent in two total outages

Found by a model-labelled tester who ran Prometheus with the shipped files.

**Symptom.** `TandemKVShardUnavailable` did not fire while the disks of all nodes hung, or while all nodes were down and a game server was scraped.

**Cause.** The rule counted every leader, also one that cannot commit. `prometheus.yml` gave a target without a `job` that of the nodes.

**Fix.** The metric `unavailable_shards` uses the same function as `status`, and the rule subtracts it from the leaders. A deposed leader therefore raises no alert while its successor serves.
The default job is `tandemkv-client`.

**Cost.** A handwritten target of a node needs the label `job`. `/health` is unchanged.

**Tests.** `test_leaders_that_cannot_commit_report_unavailable_shards` and `test_prometheus_raises_no_alert_until_a_majority_is_lost` in `tests/operations/test_monitoring.py`, and "a leader cannot commit" in `alert_tests.yml`.
