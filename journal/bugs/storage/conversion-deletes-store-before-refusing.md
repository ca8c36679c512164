# A start changes the store, and only then refuses to run

Found by a model-labelled tester in version 0.2.0.

**How it showed.** With a truncated MANIFEST, a sole replica converted the older state that it described, deleted all files of
0.1.0, and then refused the WAL. The complete MANIFEST no longer helped. A start with a wrong node id converted irreversibly too.

**Cause.** The store finished its conversion, and deleted every file that its catalog did not list, before the node had checked
the metadata and the WAL.

**Fix.** The store opens for reading. `RecordStore::start_writing` makes those changes after recovery has succeeded, and a refused
start removes the converted copy.

**Cost.** None.

**Test.** `test_refused_start_leaves_store_of_0_1_0_unconverted` and `test_refused_start_deletes_no_unlisted_table` in
`tests/identity/test_wrong_files.py`.
