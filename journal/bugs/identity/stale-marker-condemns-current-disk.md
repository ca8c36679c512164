# Renaming the data directories and back destroys the cluster

Found by a model-labelled tester in version 0.2.0.

**How it showed.** Without any fault, all nodes ran at a second path and then at the first again. Each excluded itself for good.
Conversely, the marker of the first path verified an old copy that had stayed there, and strong reads returned old values.

**Cause.** The marker was named after the data directory's path, so a node had one per path, and all but the last were stale. A
marker that preceded the WAL's cursor counted as damage.

**Fix.** The name depends on the cluster name, the node id and the node's configured address. The first start takes over the
marker of an earlier release. A marker that the WAL has passed gives unverified replicas.

**Wrong guesses.** The design used the listen address. The configured one is the same at more starts, and also separates two
clusters on one machine.

**Cost.** After a change of its address, a node starts unverified.

**Test.** `test_marker_follows_data_directory_to_other_path` in `tests/identity/test_wrong_files.py`, and
`WalCrashTest.RecoveryMatchesReferenceModel`.
