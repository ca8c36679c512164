# An upgraded node is unfit among peers of 0.2.0 that are as short of CPU

Found by a model-labelled tester in 0.3.1. `tests/reproductions/upgraded_node_is_unfit_among_old_peers.py` shows it.

**How it showed.** All nodes ran on a VM whose host took half of the CPU time. The first upgraded nodes were `short_of_cpu`, "against 0%" at their peers, and `status --check` failed for the 90 s that the test waited. Busy processes on the nodes' core have the same effect.

**Cause.** Nodes of 0.2.0 report no load, and `PeerLinks::summarize_peers` counts that as 0% in its medians. `is_short_of_cpu` then compares the node with peers that seem idle.

**Fix.** The medians are over the peers of feature level 2 or more. Without such a peer, a node does not become `short_of_cpu`.

**Cost.** The first upgraded node keeps its leaderships if it alone is short of CPU, as in 0.2.0.

**Test.** `PlacementScenario.NodeIsNotShortOfCpuAgainstPeersThatReportNoLoad`, with the mutation `H2_count_unreported_load`.

**Since 0.4.0.** Programs of 0.2.0 no longer run beside later ones ([the cluster version](../../operations/cluster-version.md)), so the script is deleted. Commit `3fa47af` has it.
