# Faults of mixed operation with 0.3.3

Found by model-labelled testers and reviews of 0.4.0. **Four of them ended by removal, and not by a fix:** programs of 0.3.3 no longer run beside newer ones, and [no node serves below cluster version 4](../../operations/cluster-version.md#version-5-the-rolling-upgrade-starts-at-040).

| Fault | Outcome |
|---|---|
| Below version 4, entries had no checksums, and an [outvoted replica could forget its verdict](../damage/restart-forgets-divergence.md) | Removed. A stored entry without a checksum gets one when the WAL is read |
| A request with [several keys had no single outcome](../idempotency/several-keys-have-no-single-outcome.md) | Removed. What 0.3.3 has stored stays as it is until the keys expire |
| An old gateway answered [`DUPLICATE` to a repeat](../gateway/repeat-across-upgrade-gets-duplicate.md) | Removed. A new gateway still recognizes what 0.3.3 has stored |
| A failover at a damaged record stopped the shard until version 4 | Removed |
| A new client [applied a key of 0.1.0 twice](old-key-is-applied-twice-after-three-upgrades.md) before version 4 | Fixed, since it concerns stored data |
| The [outcome of a gateway of 0.2.0](../idempotency/keyed-list-command-differs-across-upgrade.md) is not recognized | Stored data; see that file |

**The fix.** A node that opens data from below version 4, of a cluster that 0.1.0 has created, lists every shard as unconverted (I6). Keyed requests get `overloaded` until the search has ended, which that upgrade can afford, since it stops the cluster anyway.
The first attempt failed its test: the empty list of an earlier conversion, which the metadata shard still had, replaced the node's at the next change of the map. A list from below version 4 is now ignored.

**Cost.** An upgrade from 0.3.3 has an outage, and needs new clients and gateways at the same time.

**Tests.** `test_cluster_below_version_4_converts_keys_before_it_runs_a_keyed_request`, `test_cluster_serves_at_version_4_while_a_minority_is_down`, and `ClusterVersionScenario`. No script.
