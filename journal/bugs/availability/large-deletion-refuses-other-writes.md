# A very large deletion makes a small node refuse other writes

**Open.** Found by traces of [extreme requests](../../network/availability-faults.md#extreme-requests).

**How it shows.** One node of 512 MiB on a loaded machine took 2,000 writes of 10 KB a second, and one request deleted 50 lists of 65,536 elements.
In five of seven runs, 572 to 7,849 of the other writes got `backlog`. Three runs without the deletion had no failure, nor had one with half of the rate.
At twice the rate, two of two runs failed, but so did one of two without the deletion, so the test keeps the lower rate.

**Cause.** The deletion's entry is small (U4), so it pays almost nothing of the write rate. Its checkpoint then writes 3.2 million deletions, and stores no other shard meanwhile.
The other writes fill the cache, and the backlog ratio rose to 0.94.

**Not fixed.** Charging the request does not help, since the work comes later and cannot be delayed. The checkpoint would have to interleave shards, or write a range as one deletion.
Both change the order of cells on which recovery and snapshots rely, which is a greater risk than refusals without effect. Neither was built.

**Workaround.** Delete such lists a few at a time, or raise `memory_bytes`. Neither was measured with this load.

**Test.** `tests/reproductions/large_deletion_refuses_other_writes.py`, which is expected to fail. It can pass on a fast machine.
