# `node remove` never ends if the node that it polls is cut off

Found by a model-labelled tester of partitions.

**Symptom.** During `node remove 6`, node 6 was cut off from its peers but not from the operator. The moves ended, but the command printed nothing more, and did not remove the node. With node 6 killed instead, it ended.

**Cause.** `execute_changes` (src/cli/node_commands.cc) polls `get_map`, which returns the contact's local copy. `MapClient::request_map` (src/cluster/admin/map_client.cc) keeps a contact as long as it answers. The contact is normally the node with the highest id. All `node` commands share this loop.

**Fix.** Every 25th poll asks all nodes, and continues with the one that has the newest map. Doing so at each poll would wait 2 s for every silent node each time.

**Cost.** With a silent node, the command can notice the end of the moves 2 s later.

**Test.** `tests/reproductions/node_command_waits_for_cut_off_contact.py`, which CI runs.
