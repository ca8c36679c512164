# A blocked pop starved a keyed block that also wrote a busy record

Found by a model-labelled tester, before a release had it: `blocked_pop_starves_keyed_block.py`, which is also its test.

**How it showed.** A block with `RPUSH`, `LTRIM` and `HINCRBY` got `TRYAGAIN` while a worker waited in `BLPOP`, and another client wrote the counter's record.

**Cause.** [The guard of a keyed removal](removal-overtakes-blocked-pop.md) needs a preview and the versions of all records, which was repeated until the timeout.

**Fix.** After three conflicts the block runs without the guard, as in 0.4.0.

**Cost.** Such a block can take an item that another gateway pushes meanwhile before the blocked pop does.

**Still open:** `blocked_pop_slows_keyed_blocks.py`, by a model-labelled tester. Each such block keeps its key's turn during the three conflicts. With 150 producers and WAL writes of 3 ms, about half got `TRYAGAIN` in three runs, and none in 0.4.0.
