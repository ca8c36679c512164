# A transient read error at start destroys an intact disk

Found by a model-labelled review of version 0.2.0, and repeated on real processes.

**How it showed.** Reads of the tables or catalogs failed with EIO during one start of two nodes of three. Both set their stores
aside and recycled their WALs.

**Cause.** A failed read counted as corruption. The empty store that replaced the old one had no cursor, so nothing kept the WAL.

**Fix.** Only wrong checksums in both copies set a store aside, and its WAL is then set aside with it. After a failed read, or
with a missing or truncated file of metadata, the node exits and changes nothing. The conversion from 0.1.0 follows the same rule.

**Cost.** A node whose catalogs or metadata stay unreadable needs an operator to empty its directories. A corrupt store also keeps
the disk space of its WAL.

**Test.** `test_unreadable_store_is_refused` and `test_corrupt_store_is_set_aside_with_its_wal` in
`tests/identity/test_wrong_files.py`; `TableStoreTest.RefusesStoreUntilItsCatalogOrMetadataIsReadable`.
