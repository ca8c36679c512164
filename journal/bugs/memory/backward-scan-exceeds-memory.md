# A backward scan keeps the whole record in memory

Found by a model-labelled tester of the fixes of memory.

**How it showed.** With `memory_bytes` of 512 MiB and a record of 700 MiB, one `remove_elements` with a negative count, or one descending `get_field_range` with an offset, took the node to 750 MiB. From the front, each needs under 100 MiB.

**Cause.** `SlicedRequests::continue_evaluation` releases passed cells only if the scan goes forwards, and `unload_records` runs at most once per operation and never during the first.

**Fix.** A turn also unloads records within one scan; [the bug of the memory limit](node-exceeds-memory.md) has the details.

**Test.** `LargeValueScenario.DescendingRangeReleasesSkippedFields` and `SearchFromTheBackReleasesPassedElements`, and `tests/reproductions/backward_scan_exceeds_memory.py`.
