# An invalid cluster map aborts every node

Found by a model-labelled tester, by reading.

**How it showed.** In the simulator, a write of one byte to the map's record aborted the first node that polled it. Every node polls it, also after a restart. An operator's credentials permit that write, although no command makes it.

**Cause.** `MapStore::refresh_map` treated a successful decoding as an invariant.

**Fix.** The read fails with an error that names the record, and the node keeps its last map. Shards serve, and changes of the map fail with that error.

**Cost.** None. No command repairs the record.

**Test.** `InvalidMapScenario.NodesServeWithTheirLastMap`.
