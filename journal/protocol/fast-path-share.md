# Why a fifth of strong writes miss the fast path

## Problem

The main job reported 80% of its single-shard strong writes as fast, even without keys. The suspects were conditions that safety does not need.

## Counts

Dense shape on tmpfs with 250 µs per WAL write, one run of 15 s each, on a busy machine. Shares are of single-shard strong writes.

| Step | Share | Fast, `peak.toml` at 30,000/s | Fast, `peak_recipes.toml` at 40,000/s | Cause of the misses |
|---|---|---|---|---|
| `purchase`, and trades within a shard | 67% | 96.5%, with stalled disks | 98.8% | Mostly a commit that arrives before the last acceptance, which costs no time |
| `move_and_purchase` | 16.5% | 0 | 0 | `pending_dependency`: it follows a causal write by microseconds |
| `claim_drop` | 16.5% | 89% | 23% | Players contest a drop. With a key on another shard, a claim is a transaction that holds a lock |

With `peak.toml` at 60,000/s, `3fa47af`'s leaders gave 43,940 fast verdicts, 4,521 of `pending_dependency`, 452 of `pending_write` and 8 of `not_stamped`. The workload has 4,500 `move_and_purchase` in that time.
So **one action explains 16.5 of the 20 points, and real conflicts most of the rest.** The benchmark now reports `conflict_free_fast_path_ratio` beside the total.

On an idle VM at 60,000/s, that share is 99% for `peak.toml`, and 94% for `peak_recipes.toml` with one node down.

## The purchase after a move

If the purchase survives a failover, the move must too (P3). The move is only in the leader's memory.

| Option | Round trips | |
|---|---|---|
| Commit both (kept) | 2 | |
| A witness accepts once its log has the dependency | 1.5 | The leader's entry must still reach the followers. Each witness needs a queue of waiting requests. Not built |
| The witness record carries the session's unconfirmed causal writes | 1 | A replay would give them new positions and results after the client has seen the old ones, and they need not commute with other records. It changes P3 and L1. Not built |

A program that needs one round trip can put both writes into one strong request.

## What was removed

- A client asked for the commit at the first rejection, although four of five replicas suffice. It now does so when no superquorum is left (S8).
- The client, the witness and the leader each had their own conditions. `find_slow_reason` in `wire/fast_path.h` has those on the request and its execution.

## Wrong guess

A member that had been down since the leader started once turned the fast path off, because its level was unknown. The cluster version had already replaced that test. A scenario now covers it.

## Not counted

A purchase whose session last wrote to another shard first waits for a barrier (R4), if no commit notice has arrived yet. It still counts as fast.
