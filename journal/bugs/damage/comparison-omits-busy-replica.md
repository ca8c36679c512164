# `shard compare` gives up on a replica whose store is busy

Found by the fault scenario `extreme_requests`, once, on a loaded machine.

**How it showed.** A healthy node gave no hash for 3 of 16 shards, and the command exited with 1.

**Cause.** The command waited 5 s for a further replica to reach the marker, although a backup allows 30 s. A replica does so only after its store has written all earlier batches, in a thread of low priority.
The logs fit that: the command ended 6.15 s after the markers, the checkpoint before them took 10 s, and the node hashed a later shard, so its reads did not hang. They do not show what the store waited for.

**Fix.** The command waits another 30 s for the voters of shards that `status` shows without a problem.

**Cost.** It takes 35 s to fail if such a voter stops during the command.

**Test.** `test_comparison_waits_for_the_stalled_store_of_a_voter`, which stalls one disk for 8 s.
