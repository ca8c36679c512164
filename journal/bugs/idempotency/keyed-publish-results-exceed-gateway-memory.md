# The results of keyed blocks with `PUBLISH` exceed the gateway's memory

Found by a model-labelled review of [the fix for a repeated `PUBLISH`](../history/repeated-publish-changes-its-reply.md).

**How it showed.** 300 connections each sent a block with an idempotency key, a `GET` of 3.5 MB and a `PUBLISH`. A gateway of 512 MiB reached 640 MiB, and with 600 connections 765 MiB. Without the `PUBLISH` it stayed below 100 MiB.

**Cause.** The connection held the block's results, without a reservation, during the second write that stores the receiver counts.

**Fix.** It reserves them in the memory for transactions. If that is full, it drops results above 4 KiB and replies `INDETERMINATE`, as when the second write fails. Both loads now peak below 125 MiB.

**Rejected.** `OOM` would say that the block was not applied. A reply without the second write could differ from that of a repeat.

**Cost.** Such a block must be repeated with its key: 24 of the 300, and 241 of the 600.

**Test.** `test_results_of_a_keyed_block_with_publish_count_toward_the_memory_of_transactions` in `tests/gateway/test_memory.py`.
