# Concurrent scans of a collection exceed the gateway's memory

Found by a model-labelled tester. In `tests/reproductions/collection_scans_exceed_gateway_memory.py`, 300 concurrent `HSCAN` pages of 4 MB take a gateway of 512 MiB to 720 MiB or more, and 200 `SSCAN` pages of 16 MB took it above 1.5 GiB. Both had `--timeout-ms 20000`; one run with the default stayed within the limit. `SRANDMEMBER` with a large count reached 547 MiB, and 900 blocked pops with 100 long keys each 554 MiB.

**Cause.** `scan_items` (src/gateway/scan_commands.cc) holds two copies of the page, without a reservation, while it waits for the write of the cursor. Equal cursors are one record, so those writes wait for each other. A blocked pop has no reservation for its subscriptions and the copies of its keys.

Open.
