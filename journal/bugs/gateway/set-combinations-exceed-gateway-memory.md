# SINTER and SDIFF exceed the memory limit of a gateway

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/set_combinations_exceed_gateway_memory.py` shows it.

**Promise.** The gateway stays within `--memory-bytes` (docs/gateway.md).

**How it showed.** With 512 MiB and `--timeout-ms 20000`, 200 concurrent `SINTER` of two sets of 100,000 members took 989 to 1,191 MiB. `SMEMBERS` took 104 MiB.

**Cause.** `combine_sets` (src/gateway/set_commands.cc:110-131) holds up to `max_reply_bytes` of members per connection while it awaits the next set, without a reservation.

**Fix.** The members are reserved in the pool of transactions, and a command that finds it full gets `OOM`. The reproduction's peak fell from about 1,100 to 120 MiB.

**Cost.** Many concurrent combinations of large sets are refused.

**Test.** `test_set_combinations_count_toward_the_memory_of_transactions`.
