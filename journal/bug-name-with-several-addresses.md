# A DNS name with several addresses is tried only at its first

Found by a model-labelled tester of the clients, from reading.

**How it showed.** With `--config NAME:PORT`, a program did not start while the node at the name's first address was down, although its second address answered.

**Cause.** Every connection uses the first address of a name. That is right for a node's own `address`, on which it listens, but not for a name that stands for the cluster.

**Fix.** `DescriptionPoll` also asks the further addresses of each name, of the same address family, so that no node answers twice.

**Cost.** One more lookup for each attempt.

**Test.** `test_every_address_of_a_name_is_tried` in `tests/operations/test_addresses.py`.
