# A start that is refused for an old store changes the files first

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/refused_old_store_changes_files.py` shows it.

**How it showed.** An old `store/` was copied into the current one. The node exited with "store/ is older than wal/", but had deleted the current tables and written to the catalogs and the WAL. The manual says that such a start changes nothing.

**Cause.** `Node::recover_state` checks the store's generations (src/node/node.cc:107) after `Worker::recover_replicas` has called `start_writing` (src/worker/worker.cc:114), which deletes unused files. The refusal of other founders at src/node/node.cc:105 has the same order.

Open.
