# Hot items with idempotency keys

## Problem

A key's shard was always the decider. A purchase with an untagged key therefore locked the shop for two commits, and its rivals aborted.
With 20,000 buyers, 422 purchases/s succeeded with keys and 107,000 without.

## Options

| Option | Verdict |
|---|---|
| Store the key on the shop's shard | Not built. A repeat with other records would miss it, as in 0.1.0, and so would a client of 0.2.0 |
| Queue for the shop's lock | Built (T7), but not enough: one purchase per two commits |
| Prepare the key, let the shop decide, and store the outcome with the decision | Chosen (I5). The record is that of 0.2.0, so clients of both releases deduplicate each other |

The application need not name the shop. A conflict makes its shard the decider of the retry and of that client's later transactions.

## Results

`bench/scripts/hot_item.py --threads=3`: five nodes, 16 shards and the generator on one 8-core VM. It bisects for the highest rate
with no failure and a p99 of at most 250 ms.

| Purchase | Without keys | With keys | Ratio |
|---|---|---|---|
| Shop and buyer, before; one run with `--name-decider --threads=2` | 107,000/s | 422/s | 0.004 |
| Shop and buyer; three runs | 99,000 to 108,000/s | 69,000 to 75,000/s | 0.64 to 0.76 |
| `--shop-only`; one run | 669,000/s | 104,000/s | 0.16 |

The last row misses the goal of one half. Without a key, that request is one entry on a cached record. A key adds a prepare, a decision,
two lookups of absent records and a new record on five replicas, and the machine's CPU is the limit.

After a pause of all nodes for 5 s at half of the rate with keys, 665 to 834 of the next 5 s of purchases failed, under 0.5%, and none later.

## Steps and wrong guesses

| Step | With keys |
|---|---|
| Every part kept its result for the key's shard | 38,000/s, against 91,000 without |
| Only the decider keeps one, which includes the votes; kept results in a hash table | 41,000/s |
| No witnesses for the other parts once the decider is hot | Completed of 65,000/s: 48,000 and 57,000 before, 56,000 and 63,000 after |
| Locks without values and covered operations, together with unrelated changes to the leader | 63,000/s |

The lock was expected to be the whole problem. Once it was gone, the cost of a third part was.

Transactions on two hot records must lock one. With 2,000/s offered, the old client completed 310 to 450/s, and the first queue only 205/s.

- Each decision resumed all waiting prepares. Chaining them gave 190 to 370/s, so that was not the main cause.
- Only the queued record reported contention, so it became the decider, and the order kept reversing into deadlocks. A wait in a queue now counts
  for all parts. One run then completed 891/s. At 300/s, the p99 was 7 and 10 ms, against 23 ms to 2 s with the old client.

## Many clients

With `client_count = 2000`, the same machine is near its limit at 10,000 purchases/s, also without keys. At 4,000/s, no run had a failure.
Each client must first meet the contention, and until then its parallel prepares try to lock the shop. Failures of 50,000 purchases, in two runs at 10,000/s:

| After a queued part has waited, parallel prepares are refused for | Named decider, no keys | No keys | Keys |
|---|---|---|---|
| 12 ms | 0, 0 | 758, 0 | 2,482, 7,609 |
| 1 s (chosen) | 0, 0 | 0, 0 | 0, 9,028 |

The cause of the last figure was not isolated. A hot record with many clients should be named by `set_decider`.

[Start times](lock-order.md) have since replaced the refusal of prepares after a wait, and the order of shards.
