# One start without `wal/` or `store/` destroys the other

Found by a model-labelled tester in version 0.2.0.

**How it showed.** After a power loss, a majority started while one of the two volumes was an empty mount point. With every file
back, most voters had "lost their data".

**Cause.** Only a sole replica checked that both exist. Any other node wrote a new cursor into the store, or recycled the WAL for
which it had no cursor.

**Fix.** Every node refuses to start with only one of the two.

**Cost.** A node that has really lost one of them no longer rebuilds by itself. The operator empties both, as the error says.

**Test.** `test_wrong_volume_is_refused` in `tests/identity/test_wrong_files.py`.
