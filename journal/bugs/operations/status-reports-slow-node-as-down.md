# `status` reported a serving node as down

Found by a model-labelled check on a machine with a saturated network, in 5 of 38 calls.

**Cause.** The command waited one second for each node.

**Fix.** A node that has timed out gets five more seconds if a peer still hears it, or if no node has answered.

**Rejected.** A longer timeout for all: every call would take that long while a machine is off.

**Cost.** While a node is reachable only by its peers and they have not noticed that, `status` takes five seconds longer.

**Test.** `test_status_waits_for_a_slow_node_that_is_not_down`.
