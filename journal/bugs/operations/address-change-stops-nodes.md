# The documented change of an address stopped every node

Found by a model-labelled tester who followed the manual.

**Symptom.** Two founders without a `host` key shared a machine, and one got another IP address. Every restarted node exited, since "the hosts of the founding nodes differ".
After a change that worked, `status` showed the first address, and `node add` refused a new node at that address.

**Cause.** The initial placement follows from the hosts, whose default is part of the address. The cluster map keeps the address with which a node joined.

**Fix.** A node stores the founders' hosts in its metadata, and uses them if the file yields another placement. An empty node asks the running nodes for them at its start.
`status` shows the configured address. If `node add` or `node replace` is refused, it submits the configured addresses with its change, and the map checks for duplicates after the last one.

The hosts of the stored map were the first idea. They do not suffice: a removed founder is missing there, and `node add` relabels a node.

**Cost.** One more member of the node metadata in data format 4. An empty node whose file has no `host` keys starts up to 2 s later if a peer is silent.
If no member runs at that start, and an address change has altered the placement, its peers refuse it until it restarts.

**Tests.** `test_founder_without_host_moves_to_another_machine` and `test_new_node_takes_an_address_that_others_have_vacated` in `tests/identity/test_configuration_changes.py`.
