# A keyed list command that is repeated across the gateway's upgrade does not get its first reply

Found by a model-labelled tester of partitions.

**Symptom.** A keyed block with `RPUSH`, `LPUSH`, `LTRIM`, `LRANGE`, `LINDEX`, `LLEN`, `HKEYS`, `TYPE`, `UNLINK` or `APPLY PEXPIRE key 0` gets `DUPLICATE` when one send goes to a gateway of 0.2.0 and the other to one of 0.3.0. If the first reply was `CONDITIONFAILED` or `WRONGTYPE`, the repeat gets `ERR ... different operations`, also for the commands that the changelog lists. No block was applied twice.

**Cause.** `compute_fingerprint` (src/client/idempotency.cc) hashes the native operations, and 0.3.0 translates these commands differently.

**Test.** `tests/reproductions/keyed_list_command_differs_across_upgrade.py`.

**Not fixable in the gateway.** The stored outcome holds the results of the operations of 0.2.0, and only their fingerprint. Recognizing the repeat and formatting its reply would need that release's translation of every command.

**Outcome.** The repeat tells whether the first send was applied, and never applies it again. The upgrade steps in CHANGELOG.md now list all such commands. `list_block_repeat_across_gateway_upgrade.py` checks that list, and the script above is expected to fail.

**Since 0.4.0.** Programs of 0.2.0 no longer run beside later ones, but a stored outcome outlives its gateway. After a stop and an upgrade, 18 of the 20 repeats of the script still differ. `docs/upgrade.md` has the step.

**Still open in 0.5.0.** `Plan::legacy_plan` shows that a fix is possible, but it was not built. It needs 0.2.0's translation of about a dozen commands.
Built in advance, as for 0.3.3, that would translate every keyed block with a push or a deletion twice, and keep it from being merged. Built on demand, it needs a copy of each block's commands.
`tests/upgrade/test_gateway_upgrade.py` keeps a later release from adding such a difference.
