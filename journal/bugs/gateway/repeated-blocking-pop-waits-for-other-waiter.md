# The repeat of a keyed blocking pop stays blocked after its first send has popped

Found by a model-labelled tester in version 0.3.0.

**Promise.** A repeat with an idempotency key gets the first reply (docs/gateway.md).

**How it showed.** A first send, another worker and the repeat waited for one list, in that order. The first send popped the only job. The repeat got nothing in 10 s; by reading, it waits until the other worker leaves.

**Cause.** Only the first waiter of a gateway subscribes to the list (src/gateway/blocking_commands.cc:78-99), and nothing wakes a later one when its idempotency key is used.

**Fix.** A blocked pop with an idempotency key reads its stored reply once a second.

**Rejected.** A subscription to the key's record, since its prefix is reserved. Waking the waiters of the same gateway would miss a first send on another one.

**Cost.** One strong read per second for each blocked pop with a key.

**Test.** `test_blocked_repeat_gets_the_element_of_its_first_send`.
