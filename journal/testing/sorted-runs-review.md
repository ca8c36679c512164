# Review of the sorted runs, paced checkpoints and the leader's data path

Model-labelled. A reviewer who wrote none of it read the changes since `bd0ad7b` to the table store and both conversions,
the checkpointer, the followers' buffer, the log, the WAL's files, the cache, the client table, the allocator and the codec.
It found no data loss, wrong answer or data race, and four lesser defects.

## Findings

Each was found by reading, and has a test that fails without its fix.

| Input | Result | Fix |
|---|---|---|
| A WAL write waits for disk space | It counted as slow, so the store paused for as long as it lasted, and with it the merges and deletions that would free the space. The test uses a write that does not end | One write pauses the store for at most 1 s |
| WAL writes are slow while two paced batches are unwritten | The store resumes for an awaited batch, but no third could be submitted. A requested checkpoint, a freeze and a deferring candidate waited for the end of the pause | The checkpointer requests no pause while anything waits for the store |
| A deferring follower applies writes with results above 256 bytes, one per batch | Each deletion of a result counted the rest of the log's chunk as dirty again: 8.6 MB for 0.4 MB of entries | The tail of a chunk counts once |
| A nearly full disk, whose records have cells in several runs | Batches wait for every merge there, also for the sweep for loads, which frees nothing and may rewrite the whole store | A full disk plans no such sweep |

No seed could find the first two, since the simulated store ignored `set_yielding`. It now pauses as the real one does.
Pausing only on a disk with ample space was rejected for the first: it covers one cause of a blocked write, and the time limit covers all.

## What passed

- ThreadSanitizer reported nothing in 264 tests, nor on three nodes with a 16 MiB cache under `peak.toml` (1,500/s) and `large_values.toml` (100/s).
  One test had failed under it, since it started threads after a fork.
- 16,000 seeds with the pausing store.

| Suspected, and wrong | Reason |
|---|---|
| Discarding a replica's cells deletes a snapshot that is being installed | A frozen log accepts no chunk |
| A value file of release 0.2 has the number of its table, and is read as that table | They took separate numbers |
| A sliced evaluation keeps a view of a short value, which now moves with its cell | Each slice looks its cell up again, and cursors copy names |
| A cached cell precedes an older deferred one in one batch | A freeze submits the open batch first, and every checkpoint ends with a submission |

## Changed tests

- `MergesBoundTableCount...` allows 19 tables instead of 17. The limit of 16 runs is the same, but now excludes the large table, and a batch is written beside a merge.
- `StoreDamageTest` damages large values inside tables. No test damages the contents of a value file of release 0.2 any more; the same reader serves both.
- `LightLoadGetsShorterCheckpointCycles` has a third of its tolerance, but averages four cycles and no longer writes at full speed.
- No scenario and none of 10,000 seeds caught `V6_reuse_generation` any more, presumably since the cells of an unfinished snapshot are now deleted. A new scenario does.
- The other replaced tests of these parts are as strict as before, or stricter.

## Left

- A catalog write that finds the disk full, with the reserve file used up, waits while it holds the catalog's lock. The files of a snapshot
  that is released meanwhile are deleted only after it has succeeded.
- On a nearly full disk, batches also wait for the conversion of all value files of release 0.2.
- A conversion from RocksDB that release 0.2 began and did not finish has no `CONVERTING` marker, so this release refuses it.
  Start release 0.2 once more, or let the other replicas rebuild the node.
