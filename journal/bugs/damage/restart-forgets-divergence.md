# An outvoted replica forgets its divergence if it restarts before that is stored

Found by a model-labelled tester, with `tests/reproductions/restart_on_full_disk_forgets_divergence.py`.

**How it showed.** A scrub found a silently changed value on a node whose disk had just become full, and `status` showed `damaged data`. After a planned restart the replica counted as intact, led the shard and served the wrong value.

**Cause.** `CellIntegrity::record_damage` (src/shard/cell_integrity.cc) only queued a write to the store. Nothing waited for it, and the leader believes the condition that the restarted replica reports.

**Fix.** The verdict, or that of `shard rebuild`, also goes to the hard state in the WAL, with its generation. A start restores it if the store still has that generation, and a confirmation removes it.
A crash within one WAL sync of the verdict still loses it, like a crash just before the verdict, and the next scrub finds the difference again.

**Cost.** The field is written only from a divergence until the next confirmation. Release 0.3.2 cannot decode such a record, so the data format is now 6, which it refuses. No message between nodes has changed.

**Rejected.**

- A leader that keeps a follower diverged until it has a snapshot. The follower could still win an election, and the next leader would not know.
- A mark before each scrub that makes the replica unconfirmed after a restart. Every restart during a scrub would then remove an intact replica, and with it the protection against copies of a wrong one.

**Tests.** `UnstoredDivergenceScenario`, which fails under the mutation `D3_forget_unstored_divergence`. The script passed three of three runs.
