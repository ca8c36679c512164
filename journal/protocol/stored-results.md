# The results that shards keep for retries

## Problem

R3 keeps a write's result until the same client's next write to that shard, or for 10 to 20 minutes. A login that sets a flag and reads the account
therefore left up to one account per client and shard in memory and in each checkpoint's metadata, outside every budget. T5 had removed this for read-only
transactions only ([large-read-memory.md](../storage/large-read-memory.md#stored-results)). It was a hole in the protocol's resource bounds.

## Options

- **A documented limit.** That was the state before. It leaves a node to run out of memory under default settings.
- **A limit alone** (not built). Idle clients would fill it, and a client whose writes are refused can never deliver the watermark that frees its own results.
- **A new message and entry kind for the release** (not built). The cancellation of an unused id does the same: its entry already has a watermark field,
  and the client already repeats it across failovers.
- **A limit for each shard** (not built). A 200th of the share holds about 20 accounts of 30 KB, too few for one busy shard.
- **Release, and a limit for the node (R9, chosen).** The threshold is a constant of 256 bytes and not `large_value_bytes`. At 4 KiB, the smaller results of 1,000 clients on 200 shards
  could still total 800 MB.

The cost is at most one more small entry for each such write. It was not timed. The simulator releases results in 708 of 4,000 seeds, and reaches the limit in 5.

## Faults of the first version

- A review found that the release forced a flush, and that after an outage of 150 s it went out under a new client id and freed nothing.
- The eighth [independent check](../testing/independent-check.md) confirmed the objection that had first ruled this design out: one killed client's results blocked other clients' large results
  until it expired, which would take 10 to 20 minutes by default. The expiry period is now 32 times shorter while the limit is reached (`9122409`), as it already was for too many clients.
  A client that is cut off for longer than that period can then be left with an `indeterminate` write for good.

That check also measured 300 concurrent clients that wrote and read 1 MB each: the largest node peaked at 970 MiB of 1 GiB.

## Reasons for the rules

- **R9** Results in the control state would be copied by every checkpoint, on the event loop.
