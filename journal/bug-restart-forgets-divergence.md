# An outvoted replica forgets its divergence if it restarts before that is stored

Found by a model-labelled tester, with `tests/reproductions/restart_on_full_disk_forgets_divergence.py`.

**How it showed.** A scrub found a silently changed value on a node whose disk had just become full, and `status` showed `damaged data`. After a planned restart the replica counted as intact, led the shard and served the wrong value.

**Cause.** `CellIntegrity::record_damage` (src/shard/cell_integrity.cc) only queues a write to the store. Nothing waits for it, and the leader believes the condition that the restarted replica reports.

**Open.** Three fixes were considered, and none was built:

- The verdict in the WAL. That is the full fix, but needs a record that earlier releases cannot read.
- A leader that keeps a follower diverged until it has a snapshot. The follower could still win an election, and the next leader would not know.
- A mark before each scrub that makes the replica unconfirmed after a restart. Every restart during a scrub would then remove an intact replica, and with it the protection against copies of a wrong one.
