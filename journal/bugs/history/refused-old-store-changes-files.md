# A start that is refused for an old store changes the files first

Found by a model-labelled tester in version 0.3.0, with `tests/reproductions/refused_old_store_changes_files.py`.

**How it showed.** An old `store/` was copied into the current one. The node exited with "store/ is older than wal/", but had deleted the current tables and written to the catalogs and the WAL.

**Cause.** The checks of the store's generations and of the founders need the replayed WAL, and the function that replayed it also appended an empty batch and started the store's writes.

**Fix.** `Wal::recover_frames` and `Worker::recover_replicas` only read. The node runs every check, and then calls `Wal::start_writing` and `Worker::finish_recovery`.

**Cost.** An old store beside a damaged WAL is now refused too, where the node used to rebuild.

**Test.** `test_refusal_of_old_store_changes_no_file` in `tests/identity/test_wrong_files.py`.
