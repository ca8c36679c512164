# Starvation between cross-shard transactions

## Problem

A transaction that meets a lock aborts and retries with backoff. A rival in a closed loop sends its
next prepare right behind its decision, so its locks are almost never free. One session that read 8
keys in a loop let a two-key writer finish 12 to 220 transactions in 5 s, and some failed with `conflict`.

## Options

Three nodes in tmpfs, 16 shards, Python clients, on a machine busy with other work. Each figure is the
range of two or three runs of 3 s, except the first row's 5 s. Failures are `conflict` at the 2 s timeout.

| Mechanism | 1 reader: writes, reads | 48 readers: writes, reads |
|---|---|---|
| A. Any refused write makes read-only prepares vote no, until it succeeds or for 50 ms | 11,458 to 15,066; 38 to 49 | |
| B. From the third attempt, a part waits up to 10 ms for the lock | 488 to 626; 683 to 847 | 2 to 23 and a failure per run; 34,000 to 36,000 |
| A and B | 674 to 890; 279 to 332 | 25 to 105 and a failure per run; 27,000 to 32,000 |
| B, and each waiting write makes read-only prepares vote no for 50 ms | 2,618 to 2,960; 171 to 176 | 1,399 to 1,628; 271 to 1,784 and 41 to 44 failures |
| The same for 25 ms | | 906 to 1,032; 522 to 1,477 and 16 to 33 failures |
| The same for 12 ms (chosen) | | 302 to 634; 2,404 to 2,960 and 1 to 4 failures |

A alone only moves the starvation to the reader. B is fair to one rival of either kind, but shared read
locks overlap, so no wait is long enough. A with B failed because a part that waits is not refused, and
so recorded nothing. The chosen form costs nothing until a transaction has had two conflicts.

## Limits

The 12 ms were tuned on loopback. Where read locks take longer than that to drain, many overlapping
readers can still starve a writer. A queue per lock would be fair, but needs deadlock detection across shards.
[Such queues](hot-items.md) have since replaced B.

[Start times](lock-order.md) have since replaced the refusal of prepares after a wait, and the order of shards.
