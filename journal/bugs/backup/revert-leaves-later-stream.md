# A revert to before a repartitioning leaves a stream behind

Found by a model-labelled tester. Script: `revert_leaves_later_stream`.

**How it showed.** `--allow-incomplete` returned an older state than `latest`, and no pruning deleted that stream's values.

**Cause.** The archiver started its stream again before it exited, and readers took it for later entries.

**Fix.** It starts no stream whose partitioning the last manifest lacks, and readers never move a log's end back.
A stream stays unpruned if the store loses only the manifests of its partitioning, and archivers continue the former one.

**Cost.** None.

**Test.** `test_starts_no_stream_of_a_reverted_partitioning`.
