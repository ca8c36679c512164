# A former example server could still write chat messages

Found by a model-labelled tester of the login recipe.

**Symptom.** A server sent a chat message, which a restart of the node lost. Another server then logged the player in. With its next command, the former server restored the message, although that command was refused.

**Cause.** The channel is on another shard than the fencing token, and a causal write stays on one shard. So the server tested the token in a read, and then wrote without a condition. That read can be stale, the write can be delayed beyond a takeover, and a restored write repeats no test.

**Fix.** A message is one strong request that requires the token. The channel's shard decides it, so a busy channel is never locked. The recipe says that a guarded write to another shard must be strong.

**Cost.** A message is a transaction with an idempotency key, where it was two causal requests. A game that needs no fence for its chat keeps the causal push of `guild_chat.py`.

**Also.** The recipe's guarded purchase had the key of an order. A false condition is stored under the key, so a former server's refused attempt would have made the present server's attempt fail with `InvalidArgument`. The key now includes the token, as in the example server.

**Test.** `test_former_server_restores_no_write_after_a_takeover`. `test_lost_causal_writes_are_restored` now loses two moves, since a message is no longer lost.
