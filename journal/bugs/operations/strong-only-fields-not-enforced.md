# Causal writes reached a strong-only field after `config set` had returned

Found by model-labelled testers of time and of power losses.

| Trigger | Cause | Fix |
|---|---|---|
| The write waited at its leader during the command | The fields were tested only on arrival | A write that has waited is tested again, after the lookup of its id. So is a gateway's write without a key |
| A shard's majority was down during the command, and then started alone | The command needed only the metadata shard | With silent nodes, it succeeds only if each shard's leader and a majority have stored the change. A move's target counts against that majority |
| All machines lost power after the command | Nodes reported a map that their store had only queued | The command waits for a later, empty batch on each node |

**Wrong guess.** The design tracked a stored version in each node's report. The store's order of batches makes that state unnecessary.

**Cost.** `config set` and `restore` fail after 15 s, with the change committed, while a shard has no leader or majority and one of its nodes is silent. A node of 0.2.0 confirms only its memory.

**Tests.** `SettingsScenario.WriteThatWaitsDuringChangeMeetsNewStrongOnlyFields` and `tests/operations/test_enforced_settings.py`.
