# A repeated PUBLISH does not get its first reply

Found by a model-labelled tester. In `tests/reproductions/repeated_publish_changes_its_reply.py`, the repeat of `APPLY ID key PUBLISH` replies 0 for a message that was delivered, and 1 for one that nobody got.

**Cause.** `translate_publish` (src/gateway/channel_commands.cc) counts the receivers when it formats the reply, also for a repeat.

**Fix.** After the command or block has succeeded, `store_receiver_counts` stores the counts in the record of its idempotency key unless they are there, and every send replies with the stored ones.
If the gateway crashes in between, no reply has been sent, so the repeat's counts become the first.

**Rejected.** Putting the count into the command's operations would change its fingerprint in each repeat. Running it like a script would give `DUPLICATE` to a repeat across the upgrade.

**Cost.** A keyed `PUBLISH`, or a keyed block with one, takes a second write, and gets `INDETERMINATE` if that fails. The record has one more field, which earlier releases ignore. A gateway of 0.3.1 still counts anew.

**Test.** `test_repeated_publish_gets_its_first_reply` in `tests/gateway/test_channels.py`.
