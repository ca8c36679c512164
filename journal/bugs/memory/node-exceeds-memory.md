# Nodes exceed `memory_bytes`

Found by model-labelled testers of version 0.2.0. The cause is the same each time: admission counted a request's encoded size, not what it holds.
The peaks are those of nodes with 512 MiB.

| Script in `tests/reproductions/` | Cause | Fix | Peak in MiB |
|---|---|---|---|
| `small_pending_writes_exceed_memory.py` | An entry of 13 bytes keeps a version, a cell and its whole record until it commits | The backlog also limits that memory, to half of the cache (B1) | 640, now about 100 |
| `write_with_large_result_exceeds_memory.py` | A request of 40 bytes made an entry of 31 MiB, and passed as a small one | After its evaluation it waits like a large write, and is evaluated again. It gets no fast reply, and the buffers of its encoding are freed | 718, now 431 to 535 |
| `deleting_record_loads_all_values.py` | A load kept every value, and only a turn releases cells, which a request with few cells never took | A scan of names keeps no large value. A request takes a turn after loading 2 MiB, and a turn unloads its records after loading an eighth of the cache (U3) | 558, now about 50 |

The last fix also covers lookups in any order, and requests on many records.
At first a turn unloaded only between operations. A model-labelled tester then reached 750 MiB with one scan from the back (`backward_scan_exceeds_memory.py`).
It now unloads after any completed step of a scan too: 62 to 79 MiB.

The same tester read each field of a record of 700 MiB after one small write, and reached 752 MiB (`reads_after_small_write_exceed_memory.py`).
A paced checkpoint kept the record's batch open, and the record could not be evicted until that was durable. A checkpoint now stops pacing once clean records exceed the cache by a quarter: 230 MiB.

**Wrong guesses.** Admission by the entry's size alone left 589 MiB. The fast reply was a second copy of the result, in three queues that kept their capacity, as did the buffer of the entry's encoding.
Charging versions to the pool of pending entries would have been simpler, but the log's retention and the limit for small disks read that pool as bytes of entries.
Releasing passed cells alone would have made each retry of a slow deletion start from the beginning; truncated values keep its progress.

**Cost.** During a lag, causal writes to many different records queue sooner: after about 150,000 small ones at 512 MiB.
A strong write with a result above 128 KiB takes the slow path. A cold request that loads more than 2 MiB in several steps waits for a turn.

**Still open: concurrent results of about 30 MiB.** A trace of all allocations above 3 MiB showed 12 to 16 copies of that size at a node's peak, and no dominant one.
They were in evaluations, the encoding of an entry, the logs, frames that were being reassembled from up to four leaders, both WAL buffers, reads of the WAL for followers, the cache, store batches and their compression.
Each stage holds only one to four, but its budget assumes small items.

Two copies were removed: a held reply now refers to its entry, and a store batch leaves room behind such a value. The script then passed six times, at 411 to 502 MiB.
With twice its sessions for 30 s, which is now its workload, it reached 529 to 564 MiB in three of four runs.
A bound needs results that are stored in pieces, which changes the log's format. Admission by resident memory was considered, but a node with a full cache would never admit such a write.

A [failover's replay](replay-exceeds-memory.md) and [reads during a stall of the store](reads-during-store-stall-exceed-memory.md) have their own files.

**Tests.** `MemoryScenario` and `LargeValueScenario`.
