# One cluster version, and one upgrade policy

## Problem

Up to 0.3.3, any release from 0.2.0 on could run beside any other. Each Hello carried a feature level, and a shard used a feature once all of its members had reported one.

- 111 lines in 45 files named a level. Several known losses stayed open because their fix needed a new log entry.
- A rule read the level of a *live* peer, which is 0 for a member that has been down since the leader's node started. That turned the fast path off although four of five
  replicas suffice, and kept clients from H8's watch. Six bug files under `bugs/upgrade/` and `bugs/backup/` are about a level that was known too early or forgotten.
- Every keyed request tested a record of release 0.1, even in a new cluster.
- CI never ran an earlier release. `tests/upgrade/` relinked the present objects with another version string, so it could not find a real difference.

## Options

| Option | Result |
|---|---|
| Keep the levels, and log each new one per shard, as `EntryKind::FeatureLevel` did | Needs rules for learners, lost views and lagging followers again for each level. Clients need it per shard |
| A version in the cluster map | Chosen. One compare-and-set record, which every node already follows and stores |
| An operator's command that raises it | Would allow no downgrade either, since the first start changes the data format. A forgotten command would leave the fixes off |

## Design, and what the previous release forces

- 0.3.3 cannot decode a longer `layout` field, and rewrites that field. So the version is a field of its own in the map's record, which that release never writes.
- 0.3.3 stores and passes on maps without the version. A node can thus have the newest map version and lack the cluster version, and would never read it again.
  So each refresh reads that field unconditionally, and a node keeps the highest that it has seen. It can lose other nodes' reports in the same way; those nodes then report again.
- Polling alone leaves a second in which a follower has entries of version 4 and does not know the version. So each link announces it before anything that needs it.
  A node's write of its map is not ordered with its WAL, so receivers accept new entries at any version.
- An idle client has no reason to ask, so a node sends it a ShardInfo when the version rises.
- A report is final, since the data directory then has format 7. The old program can only return on an empty disk, or on a node outside the map. J2 refuses both.
- Clients of 0.3.3 read two level fields of ShardInfo, which are now the constant 3. Two fields of ClientReply remain as unused slots.
- `has_extensions` remains in the control state, since replicas of both releases compare the hash of its encoding. New leaders no longer append the entry that sets it.

## The keys of 0.1.0

I6 refuses keyed requests until all shards have converted their old keys, but only in a cluster that got its id from 0.3.1 or later. After 0.1.0 and then 0.2.0,
the lookup in each request was the only protection until a background search had run.

| Option | Result |
|---|---|
| Run I6 again on every upgraded cluster, as a review proposed | Refuses keyed requests for a checkpoint and a scan in the middle of a rolling upgrade. Rejected |
| Run I6 when a node opens data of 0.2.0 | Chosen. That upgrade stops the cluster anyway |

For a cluster of 0.3.x, each process searches the shards that it leads once more, without refusing anything. That left a gap, so
[the version now waits for the search](../bugs/upgrade/old-key-is-applied-twice-after-three-upgrades.md).

Stored outcomes index the request's own operations, so they stay valid without the second test.

## Measured

| Check | 0.3.3 | 0.4.0 |
|---|---|---|
| Fast strong writes of 100, after four of five nodes have restarted without the fifth | 0 | 100 |

Without the list of unconverted shards for data of 0.2.0, `test_released_data.py` applies a payment of 0.1.0 a second time.

## Wrong guesses

- The scripted cluster of the client's unit tests had reported level 0, so three tests had never met H8's watch or a parallel commit. The script now announces elections, as nodes do.
- `SlowsOnlyTheWriterThatOutrunsAMajorityOfStores` requires more than 10 writes in each second, and B8's rate falls to 9 or 10 in one of them in 22 of 60 seeds. Without the
  FeatureLevel entry, its default seed was one of those.
- The first rolling test killed some nodes with SIGKILL. A crash may lose causal writes, and the session's next request then fails as P3 requires. It now uses SIGTERM, as the procedure does;
  `upgrade_after_kill_under_load.py` covers crashes.
- `status --check` passed just before the version rose, and a `restore` that followed it failed. It now waits if every node knows a later version.
- The review counted the known issue of keyed commands across a gateway's upgrade as one of mixed clusters. The stored outcome of 0.2.0 outlives its gateway by a day, so the
  repeat still gets `DUPLICATE` after a restart of the whole cluster. It is applied once, and `docs/upgrade.md` has the step.

## Tests

`ClusterVersionScenario`, `AbsentMemberScenario`, the mutations `J1_*` and `J2_*`, and `tests/upgrade/`.

## Reasons for the rules

- **J1** An older node would abort on a new entry. One that is down may return with the older program, but not after it has reported, since its data directory then has a later format. Clients of 0.3.3 test the keys of 0.1.0 themselves, and later ones do not.
- **J2** An older program can still start on an empty disk, or on a node that the map does not list.

## Version 5: the rolling upgrade starts at 0.4.0

The version, not the release, decides: a rolling upgrade needs 0.4.0 at version 4, and anything older stops, installs and starts.

| Option | Result |
|---|---|
| Keep mixed operation with 0.3.3 | Keeps 37 gates on version 4, and six known faults that only the old program could fix |
| Let old data start at version 3, and rise as before | A node that is down keeps those faults for as long as it is down |
| A node raises its stored map to 4 when it opens it, and refuses older programs | Chosen. No node of the old release can take part, so nobody has to report |

Clients and commands refuse a node whose map is below 4, so `node check-stop`, the first step of the procedure, stops an upgrade from too old a cluster.
[What ended by removal](../bugs/upgrade/mixed-operation-with-0.3.3.md) has the faults.

- **Reports.** A metadata leader of 0.4.0 takes a version report from the inbox for its own version, and clears the list. So a node writes its report itself.
- **Stored conflicts.** A conflict that 0.3.3 has found has no log entry. The code that honours and logs it stays, and its scenarios now inject that state.
- **Cost.** A follower refuses an entry without a checksum that a leader of 0.4.0 still has from version 3, so an empty disk can wait for that leader's upgrade. Accepting it would bring back the [phantom entries](../bugs/damage/phantom-entry-in-known-run.md).
- **Against the procedure.** In one run with real programs of 0.3.3, clients and commands of each release refused the other's nodes by name. A node of 0.3.3 that kept running beside two new ones logged the refusal of its links, and then aborted, since the new leader still sends on its own connection. With the new release, it returned with equal replicas.
- **Wrong guess.** `client_expiry_seconds` was first withheld from old clients, but they ignore fields at the end of a message.
