# A standby mixes two archives of one cluster

A [model-labelled run of the documented procedures](../../testing/operator-run-0.4.md) found this before release 0.4.0.

Alice gives a sword to Bob, and the standby applies that. The primary is then replaced by an earlier copy of its disks, and its archiver asks for a new URL.
Alice gives the sword to Carol. The operator points `standby follow` at the new URL, and later switches over. Both commands succeeded, and Bob and Carol each had the sword.

The standby's cursor named only the primary's cluster id, which the copy shares, and log indexes, which the copy uses again. So the applier continued in the new history from an index of the old one.

## Fix

The object `identity` has a random id of the archive. The cursor stores that in place of the cluster id, and `follow` and `promote` refuse any other archive.

| Option | Why not |
|---|---|
| Store an anchor (L3) with each index | It would let a standby change to an archive that overlaps its own. But cut numbers and gap counts are of one archive too, and a new archive normally starts after the standby's cut |
| Store the URL | An archive can be moved, and a URL can be emptied and used again |

The test is `test_refuses_a_second_archive_of_its_primary` in `tests/archive/test_standby.py`.
