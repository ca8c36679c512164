# A consumer cancels the restore of a large list, which still reports success

Found by a model-labelled tester of the order of writes.

**Symptom.** `restore --key queue` of a gateway's list of 200,000 jobs exits with 0 and prints "Restored 1 records", but only 4,091 jobs arrive if a producer and a fast consumer use the queue. Release 0.3.0 restores all.

**Cause.** `RecordLoader::finish_record` (src/backup/record_loader.cc) skips the remaining requests of a record once its own field is gone, and takes that for a replacement. The gateway also deletes the record when a pop or a removal empties its collection (`add_empty_record_deletion`, src/gateway/collections.cc). The loader does not notice the skip. `import` uses the same code.

**Fix.** The condition no longer skips: the command fails, and names the key.

**Cost.** A list of more than one request cannot be restored while a consumer keeps emptying it. The loader cannot tell that deletion from one that is meant to stay.

**Test.** `test_import_fails_if_a_client_deletes_a_partly_loaded_record`, and `tests/reproductions/consumer_cancels_restore_of_large_list.py`.
