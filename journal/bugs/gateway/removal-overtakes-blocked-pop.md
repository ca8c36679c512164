# A later removal took the item of a blocked pop

Known from reading, and shown by a model-labelled tester: `removal_overtakes_blocked_pop.py`.

**How it showed.** Without a fault, `LPOP` overtook a blocked `BLPOP` in 14 of 300 rounds. The item came from another gateway, a blocked move or a script's undeclared key.

**Cause.** The removal yielded by a read that preceded it, and a push could commit in between. A transaction that replaced the key without reading it had the same gap.

**Fix.** The removal's own request requires that the key has no item of the blocked pop's type, and is repeated after the pops otherwise. This replaces the transaction's read.
In a keyed request, that condition would change the fingerprint and be stored as its outcome, so such a command is previewed and claims its key as a merged write does.

**Cost.** Two operations per key with a blocked pop, and a preview for a keyed command.

**Left.** A command still has only the earlier read if it has several idempotency keys, is keyed and also publishes, reads a deadline, fails in its preview or [meets three conflicts](blocked-pop-starves-keyed-block.md), or has no room for the two operations.

**Test.** `test_removal_in_transit_leaves_new_item_to_blocked_client` in `tests/gateway/test_wait_queue.py`.
