# Idempotency keys in the store

## Problem

Only the gateway had idempotency keys. It named a key's record after the command's first key and
that key's shard, so that a purchase stayed on one shard. The same id with another first key was
therefore applied again, and after a restore into another shard count 18 of 20 payments were. The
record held no result, so a repeat got an error. Native clients had nothing: the example game server
wrote receipts itself, and read them after each failure, because a repeated trade fails at "the
seller has the item" before it reaches the receipt.

## Design

A key's record depends on the key alone, and its shard decides the request (I1 to I4 in
[protocol.md](../../docs/rules/transactions.md#idempotency-keys)). The latter [collapsed on hot records](hot-items.md).

| Option | Verdict |
|---|---|
| Keep outcomes in the client table, beside R3's results | Not built. That table is in memory and in every checkpoint's metadata, and is not in a backup. A day of purchases does not fit |
| Claim the key first, then run the request, then store the outcome | Not built. Three writes, and a crash between them leaves a claim whose outcome nobody knows |
| Make the key's shard a participant, and leave the decider to `set_decider` | Not built. A participant's effects are fixed before the decider has a result |
| An ordinary record, written by the decider in the entry of its decision | Chosen. Witnesses, replay, expiry, snapshots and backups needed no change |

A node gained two operations and no state. The stored value is opaque to it.

| Question | Decision | Reason |
|---|---|---|
| A false condition | Stored, like a type error | Otherwise one server tells the player "too few coins" while a delayed copy of the request succeeds. The price: a retry with a new condition needs a new key |
| A transient error | Not stored | The repeat must be able to finish the purchase |
| Other operations under a used key | `duplicate` if the first was applied, else `invalid_argument` | The first results would not match the operations. Released programs read `DUPLICATE` as "applied", so it must not cover a failure |
| `APPLY ID` repeated | The first reply; `NX` restores `DUPLICATE` | A stock client resends by itself, so the application's only call could fail with `DUPLICATE` and lose its results. This breaks programs that count on the error to skip an outside effect |
| Large results | 4 MiB, refused without effect, and the refusal is stored | The record must stay a value that a restore can set. The refusal goes through the decider, so a repeat whose reads have grown still gets the first outcome |
| Causal requests | Refused | A failover could lose the write and its key after another process had been told of it |
| `set_decider` | Ignored | An error would depend on the shard count, and so pass every test on one shard |
| Several `APPLY ID` in one `MULTI` | The first key keeps the outcome; the others get a marker | The release allowed it |

## Keys of release 0.1

Every request with a key also tests the old record, which is on a shard that it uses anyway. That
costs one more lookup of an absent record, and can go in the release after this one, since old keys
live for 24 hours. A restore cannot rename an old record for the new shard count: its name has the
hash of the whole first key, and the shard depends on that key's tag. So it writes a marker under the
new name, with the old deadline. Both paths were run on a data directory and a backup that the released
programs wrote (4 shards, restored into 13): 21 of 21 repeats got `DUPLICATE`.

An upgraded cluster finds an old key only with its old first key, as the release did. More would need a scan.

## Cost

`tandemkv-latency-model --workload NAME --rate 200`: 16 shards of 5 replicas, 2 ms round trips, 0.2 ms syncs.

| Workload | p50, µs | Client frames | Peer frames | Syncs |
|---|---|---|---|---|
| `strong`, without a key | 2,275 | 11.0 | 14.7 | 10.0 |
| `keyed_with_tag` | 2,275 | 11.0 | 14.7 | 10.0 |
| `keyed` | 4,549 | 24.0 | 34.0 | 19.8 |
| `trade`, without a key | 4,544 | 24.0 | 33.5 | 19.9 |

The model's players are cold, so the lookups of the two key records overlap a load that happens in any
case. For a cached player they add one store read to the latency, which was not measured.

A key without a tag also locks the request's fields for two round trips. With 8 and with 64 gateway
connections that incremented one field under such keys, throughput was about an eighth of that with tagged
keys, which was about the release's. No command failed. These were single 3 s runs on a busy machine.

## What needed a second step

- The client reported a false condition in preference to a conflict or a timeout. With a key that is
  wrong: the condition may be false because of the first request. A failure now counts only when every
  participant has voted and the decider has stored it. With the old order (`I3_report_unstored_failure`),
  none of the scenario tests fails, but a random seed among the first hundred does.
- Storing a failure succeeds as a write. Under the transaction's id, T4 would read that as a commit, so it has its own id.
- The simulator's final check first repeated an order and read its records as one step. With a reply
  queue of two, the repeat's prepare and abort filled the queue and the read was refused every time.
  The refusal is correct, so the check now retries the read alone.

## Reasons for the rules

- **I1** The key and the effects commit in one decision, with any keys and any shard count. Which votes arrive, and in which order, must not decide the answer.
- **I2** A repeat from another client needs the whole outcome.
- **I3** A repeat would otherwise report a false condition for a request that was applied.
- **I4** The same holds for a conflict or an outage that only the repeat meets.
- **I5** A contended record must be the decider, and a parallel transaction has none. No part knows the size of the whole outcome before the commit.
- **I6** The name of an old record depends on its request's first key, so a repeat cannot test it.
