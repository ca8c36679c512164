# Three steps of an operator fail during an upgrade

Found by a model-labelled tester who followed `docs/upgrade.md` with the released programs.

| Symptom | Cause | Fix |
|---|---|---|
| `status --check` passed at cluster version 3 after the last running node's upgrade, so new gateways ran without fences, and `restore` failed | Any node that was down counted as a reason for the old version, and a drained or lost one fails no other check | Only a running node of the previous release counts |
| `cluster start` failed while a node of 0.3.3 held sole replicas | It sent that node `confirm_clock`, and before it a `vouch` whose `is_unchecked` the node ignores | It skips such a node |
| After 0.2.0 and a reboot, the documented `shard vouch` refused a file without `cluster_id` | The page had that step before `cluster create` | The steps are exchanged |

Raising the version without an evacuated node was rejected: a lost node may return with the old program, and then has to get its share again.

The tests of the first two are in `tests/upgrade/test_rolling_upgrade.py`.

The same tester ran 14 rolling upgrades under keyed load from old and new clients, with 1, 3 and 5 replicas, TLS, moves, crashes, reboots and lost disks, and found no wrong answer.
