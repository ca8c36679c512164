# `restore --partial` replaces a record of a cluster that is not empty

Found by a model-labelled tester of the operator's tools. `tests/reproductions/partial_restore_overwrites_record.py` shows it.

**Symptom.** After part 1 had been restored into a cluster with another shard count, a client wrote a key of part 2. `restore --partial` of part 2 succeeded without `--overwrite`, and replaced that write.

**Cause.** `check_cluster_empty` reads only the first page of keys of each shard. All of those can belong to other parts, which it permits.

Open.
