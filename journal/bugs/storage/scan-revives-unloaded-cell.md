# A slow scan of expired keys brought an old outcome back

**Found by** a model-labelled tester, with `slow_expiry_scan_revives_old_outcome.py`.

**Symptom.** During a stalled read of the scan, a purchase reused an expired key, and a large read unloaded the new outcome. The scan then inserted the old one, and the purchase's repeat got `Duplicate`.

**Cause.** `CellCache::unload_cells` waited for the loads of single records, but not for `load_neighbors`.

**Fix.** Both count their loads per record in `begin_load` and `end_load`. Eviction, truncation and shrinking already waited for the pin.

**Cost.** One entry of a hash table per load, in place of a search of all loads per unloading.

**Test.** `EvaluatorTest.UnloadsNoCellDuringScanOfNeighbors`.
