# One valid removal from a set exceeds memory_bytes

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/removal_of_long_members_exceeds_memory.py` shows it.

**Promise.** `memory_bytes` limits a node's resident memory. A request may remove 65,536 members of up to 4,096 bytes (docs/collections.md).

**How it showed.** With `memory_bytes` of 512 MiB, `delete_field` on a set of 65,000 members of 2,000 bytes raised a node's peak from 150 to 880 MiB. A `remove_range` of the same members, on a busy machine, stalled two nodes and caused elections in every shard that they led.

**Cause.** `Collection::remove_items` (src/data/collection.cc:131) limits the count of items and not their bytes. Each deletion is an effect with the field's name and the member, so a request of 30 bytes makes an entry of 130 MB, and up to 335 MB at the limits. Admission charges only the request's size. By reading, a replay (F2) skips even the limit on the count.

**Fix.** `remove_items` also limits the bytes of the removed cells' names to 16 MiB per request and shard, like the request itself. A larger removal is refused and has no effect.

**Rejected.** Removing in several entries, as `delete_record` does. That needs a durable state of a partly removed field, which every read would have to hide.

**Cost.** 65,536 members of more than 256 bytes take several requests.

**Test.** `CollectionTest.LimitsBytesOfRemovedMembers`.
