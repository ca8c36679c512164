# One range removal of long members exceeds the memory of every replica

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/range_removal_of_long_members_exceeds_memory.py` shows it.

**Promise.** `memory_bytes` limits the resident memory of a node (docs/configuration.md).

**How it showed.** One `ZREMRANGEBYSCORE` of 60,000 members of 4,000 bytes took nodes with 512 MiB to 1,720 MiB. With 65,000 members and a subscriber it also caused elections. In steps of 500, the peak was 204 MiB.

**Cause.** `Collection::remove_items` (src/data/collection.cc:131) limits the count of the items and not their bytes. Each deletion is an effect with the member in its cell name, so the entry has about 240 MB. By reading, `delete_field` and `set_field` on such a set do the same.

**Fix.** `remove_items` also limits the bytes of the removed cells' names to 16 MiB per request and shard, like the request itself. A larger removal is refused and has no effect.

**Rejected.** Removing in several entries, as `delete_record` does. That needs a durable state of a partly removed field, which every read would have to hide.

**Cost.** 65,536 members of more than 256 bytes take several requests.

**Test.** `CollectionTest.LimitsBytesOfRemovedMembers`.
