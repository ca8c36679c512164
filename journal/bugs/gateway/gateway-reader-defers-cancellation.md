# A `reader` behind a gateway keeps its locks beyond two lock timeouts

Found by a model-labelled tester. `tests/reproductions/gateway_reader_defers_cancellation.py` shows it.

**How it showed.** Connections with `reader` credentials repeated a slow `MULTI` block of reads. Most writes to the small records in it timed out. With a native `reader`, or with 0.3.1, none did.

**Cause.** Rule T10 now covers read-only transactions. A node refuses a deferral from `reader` credentials, but a gateway sends it with its own.

**Fix.** The gateway marks the requests of a connection with `reader` credentials, and its client defers nothing for them.

**Cost.** Such a read fails if it always outlasts `lock_timeout`, as that of a native `reader` does.

**Test.** `SlowTransactionScenario.DefersNoCancellationForReaderOfGateway`, which fails under the mutation `T10_defer_for_reader`.
`test_slow_block_of_a_reader_defers_no_cancellation` in `tests/gateway/test_security.py` covers the gateway's part, and fails if the gateway does not mark the requests.

Its first version could not tell a reader from a client. It counted 10,000 fields 20 times for each of 16 keys, which exceeded the limit of 1,048,576 fields on one shard, so nearly every block got `EXECABORT`, with either credential.
The test passed when a block happened to time out instead, after 10 to 48 s. A proxy now delays the decider's part by 200 ms, and a client's block must succeed behind the same proxy. It takes 4 s.
