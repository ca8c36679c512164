# A sole replica does not notice a lost end of its WAL, or an old disk

Found by a model-labelled tester in version 0.2.0.

**How it showed.** With `replica_count = 1`, after a clean stop and a reboot, zeroed last blocks, deleted last segments and an old
copy each made a strong read return an overwritten value.

**Cause.** Without the marker, a lost end looks like a torn write, and no leader checks the replica.

**Fix.** A sole replica stores its WAL's durable end in the node metadata: at a clean stop, with each cursor, and otherwise every 5 s between checkpoints. It refuses a WAL that ends earlier.
That left the last seconds before a power loss unprotected, so since 0.3.1 it also writes the end of each batch to `DATA/wal-end` before it acknowledges the batch.

**Rejected.** An empty batch after each real one. It exposes a flipped bit, but disappears together with a zeroed end or a missing segment. For the same reason the file is not in `wal/`.

**Cost.** With `replica_count = 1`, each group commit takes two synced writes in sequence, the second on the file system of the data directory itself.

**Test.** `test_sole_replica_refuses_wal_without_its_end` in `tests/identity/test_wrong_files.py`, `WrongFilesScenario.SoleReplicaRefusesWalWithoutAnyAcknowledgedWrite` and `PosixWalTest.EndRecordSurvivesDamageToEitherOfItsBlocks`.

**Wrong guess.** An interval of 1 s took enough from a slow store to fail `BackpressureScenario`.

**An old copy of the whole directory.** After a reboot, one node cannot notice it: every byte that it can read is the same as at a time when that disk was current, and it must serve then.
Other nodes can. A sole replica's heartbeats carry the end of its WAL, and before it stands for election it asks its peers for the last one that they heard. A later end excludes it, until an operator vouches.
That delays a start by one round of lookups, at most twice `failure_timeout`. The end first went into `IdentityReply`, whose map ends with optional fields and so misread it; it has a message of its own.
The test is `WrongFilesScenario.OtherNodeNoticesOldDiskOfSoleReplica`.

**A wrong proof that no fix is possible.** The old copy went unnoticed in a cluster of one node, if its peers have restarted too or do not answer, or if it is younger than the last heartbeat. Take two executions:

- A: the node stops with disk D, and the machine reboots. A strong read must return the value in D, without an operator.
- B: D is copied at that stop. The node starts, acknowledges a strong write, and stops. D is put back, and the machine reboots. The read must not return the value in D.

Give both the same total downtime. At the last start, the disk, the empty runtime directory and the clocks are equal, and no peer that answers has heard of the write. So the node does the same in both, which is wrong in one.
A reboot keeps nothing but the disk, and file system metadata such as inode numbers and change times returns with a snapshot of the volume. Only a second store that each write and each start wait for separates A from B, and that is a second replica.
`sole_replica_loses_wal_end_unnoticed.py` shows it as `old_disk`.

**Fix: refuse in both (V2).** The proof assumed that A must be served without an operator, which no promise says. "All voters" is now a quorum only if there are several, so a sole replica stays unverified until `shard vouch`.
The client's error names that command, through `ShardInfo::advice`. The other nodes' check stays, since it is the only one of a false vouch.

| Who would otherwise need the command | What they get |
|---|---|
| A local cluster | `cluster start` vouches, and says so. It skips replicas that a peer or the map contradicts |
| An operator whose disks are never restored | `trust_disks_after_reboot`, for any replica count |
| A founder that was restarted before `cluster create` | It started unverified, which had been harmless. The creation now also lists an id that the running process drew, so only a restart after the command counts |

**Rejected for the setting.** Keeping the boot id across a reboot, or verifying at the start. One rebooted node beside a healthy majority would then count before a leader had checked the end of its WAL. It verifies itself only after four failure timeouts without a leader.

**Tests.** `VouchScenario`, with the mutations `V2_trust_sole_voter` and `V7_setting_preempts_leader`, and `tests/identity/test_reboot.py`.
