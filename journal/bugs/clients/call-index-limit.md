# A client aborts at 2^24 concurrent calls

Found by a model-labelled review, from reading.

**Cause.** A call's tag had 24 bits for its slot, which 262,144 pending transactions of 65 shards exceed.

**Fix.** It has 32 bits, more than the memory of a client permits.

**Cost.** About one byte in each request and reply.

**Test.** `StrongPathTest.TagHas32BitsForIndexOfCall`, which fails with 24 bits. The case itself needs gigabytes of calls, and was not run.
