# Restores mishandled the idempotency keys of 0.1.0

**Found by** a model-labelled tester of release 0.3.1, by reading. The tests below then showed both.

A restore that loads such a record also claims its key in today's format, unless that record exists.

| How it showed | Cause | Fix |
|---|---|---|
| After `restore --overwrite` of a backup of 0.1.0, a repeat got `Indeterminate` instead of `Duplicate` | The restore first marks every key as replaced, and the claim kept that mark | The load of a backup of 0.1.0 replaces the mark, unless the key has a later deadline. A later backup keeps it, since that may itself hold the key as replaced |
| `restore --partial` refused a new cluster as not empty | Another part had claimed a key that belongs to this one | With parts missing, the check ignores keys that are only claimed |

No request was applied twice, and nothing was lost.

**Cost.** A partial restore reads the outcome of each key of its part that the check finds. It accepts a cluster whose only records of that part are such claims.

**Tests.** `tests/backup/test_restored_keys.py`.
