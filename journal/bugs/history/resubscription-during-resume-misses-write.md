# A subscription that starts while its stream resumes misses writes

Found by a model-labelled tester, with `tests/reproductions/resubscription_during_resume_misses_write.py`.

**How it showed.** A client with 300 subscriptions on one shard lost its connection. While the stream resumed, it closed one subscription and subscribed to that key again. It got `subscribed`, and neither the next write nor a `gap`.

**Cause.** A resumption of more than 256 keys takes several updates, and `Stream::added_keys` (src/client/subscription_table.cc) collects the keys of all of them. A key stays there when a later update removes it.
`confirm_keys` then establishes the new subscription, although the leader gets its key only with the next update.

**Fix.** `confirm_keys` skips a key that still waits for an update. That also covers a key that the leader refused, which erasing it from `added_keys` at its removal would not.

**Cost.** Such a subscription is confirmed one round trip later.

**Test.** `SubscriptionScenario.ConfirmsNoKeyThatTheResumptionHasRemoved`.
