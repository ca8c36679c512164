# A DNS name with several addresses is tried only at its first

Found by a model-labelled tester of the clients, from reading.

**How it showed.** With `--config NAME:PORT`, a program did not start while the node at the name's first address was down, although its second address answered.

**Cause.** Every connection uses the first address of a name. That is right for a node's own `address`, on which it listens, but not for a name that stands for the cluster.

**Fix.** `DescriptionPoll` resolves each name, and asks each distinct address once.

**Failed attempt.** Version 0.3.1 connected to the name, and asked the further addresses of a second lookup. A review found that a node then answers twice if the addresses rotate, or if it is listed by name and by address. That could decide a tie between two clusters.

**Cost.** A name is looked up every 100 ms until the poll ends.

**Tests.** `test_every_address_of_a_name_is_tried` and `test_node_counts_once_if_a_name_resolves_to_its_address` in `tests/operations/test_addresses.py`.
