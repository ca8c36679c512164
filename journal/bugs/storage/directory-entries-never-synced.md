# Three kinds of directory entry are never synced

Found by a model-labelled tester in version 0.2.0.

**How it showed.** A modelled power loss removed `store/` after a killed first start, a whole cluster that `cluster start` had
created, and the files that a conversion had kept.

**Cause.** Only the process that created a directory synced its parent, and `cluster start` and the conversion synced none.

**Fix.** Every start syncs all ancestors of the data directory, `wal/` and `store/`, by their given and their canonical paths. So
does the creation of credentials. Files that are set aside are synced before the originals go.

**Cost.** A few syncs of clean directories per start.

**Test.** `PosixWalStartDeathTest.NeedsDurableAncestorsAndUncachedSegments` shows that a start depends on the system call.
`directory_entries_never_synced.py` in `tests/reproductions/` models the power loss.
