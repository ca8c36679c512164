# `node replace` failed while a split waited for the dead node

**Found by** a model-labelled tester, with `waiting_split_fails_node_replace`.

**How it showed.** The command exited with 1 at once, and claimed that no node could take the replica. The move then ran, and a repeat succeeded. `node drain` and `node remove` share that code.

**Cause.** The drain cancels the split, but the shard moves only after its leader has reported that. The command took the empty list of moves for the end of the work.

**Fix.** It also waits while the shard of a cancelled split has a planned move. `node add`, `undrain` and `rebalance` cancel no split, so they still return without that shard's moves, which follow the split.

**Cost.** The command waits for as long as that shard has no leader.

**Test.** `test_replacement_of_a_dead_node_cancels_a_split_and_waits_for_the_move` in `tests/operations/test_shard_split.py`.
