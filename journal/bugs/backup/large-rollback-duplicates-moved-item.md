# A rollback above one request duplicated or lost an item that moved

## Problem

A selection of more than 4,096 operations or 16 MiB was loaded record by record. An item that moved from a record that was not yet restored to one that was existed twice, and one
that moved the other way was gone. With four clients that each moved a sword among eight bags, 9 of 10 rollbacks (3,000 more records, or 5,000 fields in the bags and `--key`)
ended with a wrong count and exit status 0. The manual admitted it.

## Options

| Option | Verdict |
|---|---|
| Refuse every such selection | Not built. An account with a long mail list could not be rolled back at all |
| Delete all records first, and then create them | Not built. It never has two items, but a failure or a full disk leaves the player without records, and a move during the load still loses one |
| Lease the selection during the load | Not enough, since a write passes a lease after half of its timeout |
| Test the prefix's version in each batch | Not built. The command's own writes change the version, and no reply has the new one |
| Compare the records between two reads of their versions, and write only those that differ | Chosen, with the lease. Most large accounts differ in few records, and so take one transaction. Otherwise it loads them and compares again, until the rest fits one transaction |

It loads nothing before one comparison has ended with unchanged versions. So writers that the lease cannot stop usually cause a refusal without any change.

## Failures on the way

| Symptom | Cause | Change |
|---|---|---|
| 2 of 6 rollbacks were refused after 10 rounds | A transaction that had its locks before the lease committed during the comparison | Each round first pauses until two reads of the versions agree |
| 3 of 4 rollbacks with `--key` were refused after 15 s | Under G4, the renewal of a record's lease waited for the writes that waited for that lease | Each lease request starts with a prefix, so that K5 applies |
| A rollback of 60,000 records, of which 3,000 expired within 90 s, was refused without any writer | Each expiry changed the prefix's version | It no longer does. A record that equals the backup's expires with it, and any other is replaced |

After the first two changes, all of 20 rollbacks had the right counts and exit status 0, on 4 and 64 shards, with up to 40,000 fields, and 8 of them with a node killed or paused. They took 0.1 to 3.3 s.

## What remains

Clients can see a partly restored selection between the first request of a load and the end, and after a failure. A record that no reply can hold is not compared.

## Tests

`tests/backup/test_selection.py`: 8 of its 9 cases of large rollbacks fail without the change. The ninth covers the records that a comparison cannot tell apart.
