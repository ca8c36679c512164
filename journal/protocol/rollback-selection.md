# The selection of a rollback as part of its transaction

## Problem

`restore --prefix` scanned for keys, and then replaced those records in one transaction. A client that moved a sword to a new record under the prefix in between
kept it, and the rollback brought back the old one: two swords in 6 of 6 runs of a model-labelled tester, after "in one transaction".
`delete-prefix` had the same gap, and exited with 0 while the sword still existed.

## Options

| Option | Verdict |
|---|---|
| Scan again after the transaction, and repeat | Not built. The second sword exists meanwhile, and can be traded away |
| Lock the selected records, scan again, and then commit | Not built. It was the first plan, since it needs no change in the nodes. But a scan is no snapshot: an item that moves between two unlocked records passes the cursor |
| Test a version of the prefix in each part | Not enough. After one shard's prepare, a transaction can create a record there and read an old record on a shard that has not prepared. It then both follows and precedes the rollback |
| That, and lock the prefix | Right, but every write to the prefix fails the attempt, and a player writes more often than 400 shards are scanned |
| That, with a lease on the prefix during the scan | Chosen (K3 to K5). It extends the versions and leases of the gateway's scripts. The lease is only in the leader's memory, and safety does not depend on it |
| Delete by prefix inside the leader's evaluation | Not built. An evaluation would have to scan the store |

A sliced evaluation restarts only for writes to its own records (U2), so the version that its first slice has tested can be stale at its end. The gate tests it again.

## The other commands

| Command | Finding |
|---|---|
| `delete-prefix` | Now ends with the same transaction, without a backup. A larger prefix first gets batches, in up to 10 rounds |
| `restore --key` | Its selection is its arguments, and it replaces each record blindly |
| `import` | It selects nothing in the cluster, and claims atomicity only per record |
| A rollback above one request | See [its bug](../bugs/backup/large-rollback-duplicates-moved-item.md) |

## Cost

A write pays one test of an empty map for the versions, and one comparison with the last sort key while any lock exists. A prefix without a `{tag}` makes every shard a participant. Neither was timed.

## Tests

The first version had no working lock: a lock stores a simpler kind for each operation, and that replaced the test of the prefix too. Every test on real processes passed, since the lease hid it.
`KeyPrefixScenario` found it. The tests are that scenario, with a mutation for each clause, and `tests/backup/test_selection.py`, of whose six cases five fail on release 0.3.3.

## Reasons for the rules

- **K3** A scan is no snapshot, and misses an item that moves to a new record. An expiry moves nothing, and no lease delays it.
- **K4** A record that is created between the prepares of two shards could follow the rollback on one, and precede it on the other.
- **K5** Continuous writes would fail every attempt.
