# A change of a list's next sequence number gives no notification

Found by a model's review of version 0.3.0.

**Symptom.** `set_next_sequence_number` on a list with elements commits a write that neither subscribers nor `tandemkv changes` get.

**Cause.** `EffectDescriber` derives changes from the effects on items, and made an exception only for an empty list.

**Fix.** A write of a list's header without a change of an element is a `trim_list` that keeps all elements. Clients of 0.3.0 know that kind.

**Cost.** None.

**Test.** `SubscriptionScenario.ReportsChangeOfNextSequenceNumber`.
