# `restore --partial` replaces records without `--overwrite`

Found by reading, in a model-labelled review of 0.3.2. A model-labelled tester found it too, with `tests/reproductions/partial_restore_overwrites_record.py`.

**How it showed.** Part 1 had been restored, and a client had written a key of part 2. The restore of part 2 took the cluster for empty, and replaced that record.

**Cause.** The check read only the first page of keys of each shard, and ignores those of other parts.

**Fix.** With parts missing, it reads all keys.

**Cost.** A scan of the keys that the other parts have loaded.

**Test.** `test_partial_restore_finds_its_key_behind_those_of_other_parts`.
