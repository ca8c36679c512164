# The repeat of a keyed blocking pop stays blocked after its first send has popped

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/repeated_blocking_pop_waits_for_other_waiter.py` shows it.

**Promise.** A repeat with an idempotency key gets the first reply (docs/gateway.md).

**How it showed.** A first send, another worker and the repeat waited for one list, in that order. The first send popped the only job. The repeat got nothing in 10 s; by reading, it waits until the other worker leaves.

**Cause.** Only the first waiter of a gateway subscribes to the list (src/gateway/blocking_commands.cc:78-99), and nothing wakes a later one when its idempotency key is used.

Open.
