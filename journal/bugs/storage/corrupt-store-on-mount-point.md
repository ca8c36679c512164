# A corrupt store on a mount point is never rebuilt

Found by a model-labelled tester in version 0.2.0.

**How it showed.** With `store/` on its own file system, a node with corrupt catalogs exited at every start with `EBUSY`, and one
with a damaged shard of 0.1.0 with `EXDEV`.

**Cause.** The old files went to a sibling of `store/`, which was on another file system.

**Fix.** If `store/` is a mount point, or its parent is not writable, they go to a subdirectory.

**Cost.** The files move one by one. After a crash in between, the node refuses to start until both directories are emptied.

**Test.** `test_corrupt_store_on_mount_point_is_rebuilt` in `tests/operations/test_disk_space.py`.
