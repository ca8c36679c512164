# One request with repeated participants exhausted the memory of every later leader

**Found by** a model-labelled tester of release 0.2.0, with a hand-made frame. A `reader` could send it.

**Symptom.** After one strong write whose `participants` named a shard 16 million times, nodes with a limit of 512 MiB reached 2.4 GiB, also after a restart.

**Cause.** The node checked the range of each participant, and kept the list with the result. Each leader then built a confirmation (T4) with one id per item. That exceeded the frame limit, so the result was never discarded.

**Fix.** Participants must be distinct shards other than the request's own, and a request lists at most 4,096 transactions. A round of confirmations skips the repeats in lists that are
already stored, and has about 65,536 ids at most, since 4,096 valid results with 400 participants each were as large. The lists count toward the memory of the client tables.
Removing the repeats when the entry is applied was rejected: replicas of 0.2.0 would get another state hash.

**Cost.** None.

**Tests.** `RequestValidationTest.AcceptsOnlyDistinctOtherShardsAsParticipants` and `LimitsTheTransactionsOfARequest`.
