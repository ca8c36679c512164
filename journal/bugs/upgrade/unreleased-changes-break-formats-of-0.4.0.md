# The commit after 0.4.0 changed its formats without a gate

Found by a model-labelled review of that commit, which had assumed that 0.4.0 was unreleased. No release had the fault. No script.

| Change | Effect | Fix |
|---|---|---|
| A fence label in every role and cut | Neither release decodes the other's cuts, roles and manifests, and a replica aborts on them | A flag bit says whether a label follows. Only a fence request at cluster version 5 sets one |
| `SuccessionNotice` at version 4 | A node of 0.4.0 drops the link | It needs version 5 |
| A new WAL record type in data format 7 | 0.4.0 aborts on such a directory instead of refusing it | Data format 8 |
| Old WAL records were converted only if no entry had a checksum | A run of 0.4.0 that spans the rise to version 4 counted as damaged | The entries before the first checksum are converted |

**Cost.** Programs of 0.4.0 cannot read a shard's role or cuts once a promotion by 0.5.0 has fenced it.

**Tests.** `tests/upgrade/test_standby_upgrade.py`, the data of `a6db2276` in `test_released_data.py`, `ClusterVersionScenario.SendsNoOrderOfSuccessionBeforeRise` and `EntryChecksumTest.ConvertsRunThatSpansRiseToClusterVersion4`.
