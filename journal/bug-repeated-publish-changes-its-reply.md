# A repeated PUBLISH does not get its first reply

Found by a model-labelled tester. In `tests/reproductions/repeated_publish_changes_its_reply.py`, the repeat of `APPLY ID key PUBLISH` replies 0 for a message that was delivered, and 1 for one that nobody got.

**Cause.** `translate_publish` (src/gateway/channel_commands.cc) counts the receivers when it formats the reply, also for a repeat.

Open.
