# Concurrent scans of a collection exceed the gateway's memory

Found by a model-labelled tester. In `tests/reproductions/collection_scans_exceed_gateway_memory.py`, 300 concurrent `HSCAN` pages of 4 MB take a gateway of 512 MiB to 720 MiB or more, and 200 `SSCAN` pages of 16 MB took it above 1.5 GiB. Both had `--timeout-ms 20000`; one run with the default stayed within the limit. `SRANDMEMBER` with a large count reached 547 MiB, and 900 blocked pops with 100 long keys each 554 MiB.

**Cause.** `scan_items` (src/gateway/scan_commands.cc) holds two copies of the page, without a reservation, while it waits for the write of the cursor. Equal cursors are one record, so those writes wait for each other. A blocked pop has no reservation for its subscriptions and the copies of its keys.

**Fix.** A scan holds one copy of its page, and reserves it in the memory for transactions. If that is full, it reads the page again with an eighth of the count, down to 1, so it fails only if one large item does not fit.
`SCAN` reserves its keys and `SRANDMEMBER` its ranges there too. A blocked pop reserves its keys in the memory for connections and subscriptions. The script's peak is now about 140 MiB.

**Cost.** While that memory is full, pages are shorter, and a large `SCAN`, `SRANDMEMBER` or `SPOP`, or a blocked pop with many keys, gets `OOM`.

**Tests.** `test_pages_and_samples_count_toward_the_memory_of_transactions` and `test_keys_of_blocked_pops_count_toward_the_memory_of_connections` in `tests/gateway/test_memory.py`.
