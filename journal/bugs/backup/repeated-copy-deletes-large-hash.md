# A repeated copy from Redis deletes a large hash

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/repeated_copy_deletes_large_hash.py` shows it.

**Promise.** The copy is safe to repeat (docs/redis-migration.md).

**How it showed.** The second copy of a hash with 140,000 fields exited with 1, and deleted the hash that the first had copied. A third run copied it again. With 100,000 fields every run succeeded.

**Cause.** The `DEL` is now in the block of the first batch (`copy_key` in examples/copy_from_redis.py). A request cannot delete more than 131,072 fields of a record that it uses again
(src/data/record_deletion.cc:45), and the handler of that error deletes the key.

**Fix.** The deletion is a request of its own again. An interruption after it leaves the key absent, which the repeat corrects.

**Cost.** Two requests for a small key.

**Test.** `test_repeated_copy_replaces_a_very_large_hash` in `tests/gateway/test_copy_from_redis.py`.
