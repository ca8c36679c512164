# An archiver with an isolated contact omits `strong_only_fields`

Found by model-labelled testers. Script: `archiver_of_isolated_node_omits_protected_fields`.

**How it showed.** A restored cluster accepted causal writes to a field that had been protected 15 s before the cut.

**Cause.** The archiver kept one contact for the map while all shards were available.

**Fix.** It asks the nodes from which it reads the logs, in turn, and keeps the newest map.

**Cost.** None.

**Test.** The script, in `regressions.txt`.
