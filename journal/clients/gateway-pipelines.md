# Pipelines through the gateway

## Problem

A session has one request in flight, so a pipeline gained nothing: one connection did about 900
strong writes per second at any depth. That is the shape of ioredis and of `redis-cli --pipe`, and it
was the gateway's largest gap. Running a pipeline's commands concurrently was not tried, because
another client could then see `SET flag` before `SET data`.

## Measurements

Commands per second with redis-benchmark, 5 nodes and 16 shards, three alternating runs each. The
32-core machine had a load average of 25 to 60 from other work. The last column is from a later run.

| Options | No merging | Within a shard | Across shards, retrying conflicts | Across shards, one attempt |
|---|---|---|---|---|
| `-c 1 -P 64 -t incr` | 563 to 938 | 30,000 to 40,851 | 24,615 to 44,651 | |
| `-P 16 causal hset p pos 1` | 52,980 to 97,560 | 351,648 to 432,432 | 320,000 to 444,444 | |
| `-c 1 -P 64 -r 1000000 -t set` | 836 to 1,012 | 980 to 1,056 | 15,360 to 32,000 | 10,572 to 12,842 |
| `-P 16 -r 1000000 -t set` | 4,950 to 10,955 | 5,335 to 10,550 | 17,372 to 48,120 | 42,328 to 43,835 |
| `-P 16 -r 1000 -t set` | 5,860 to 11,461 | 10,989 to 15,444 | No result | 13,456 to 19,300 |
| `-c 1 -P 64 -r 1000000 -t get` | 4,292 to 5,643 | 3,960 to 6,400 | 11,053 to 16,976 | |
| `-P 16 -r 1000000 -t get` | 33,560 to 53,333 | 42,695 to 55,507 | 32,306 to 86,956 | |

## Decisions

- Consecutive commands for one shard share a request. If it is rejected, nothing was applied, and
  the commands run again one by one, so each gets its own reply.
- Merging across shards with the client's normal conflict retries failed on 1,000 keys: none of the
  three runs produced a result, each ending in an error or at the 20 s limit. A merged transaction
  now makes one attempt (`Request::set_conflict_retry`), falls back to single commands, and pauses
  merging across shards on that connection for 1 s.
- Reads alone are not merged across shards. They would take locks and write to disk, for a gain that
  was not consistent with 50 connections.
- Causal commands are not merged across shards. A causal multi-get has no order among its reads, and
  making causal writes strong would bypass `strong_only_fields`.

The costs: a merged transaction locks its keys for two round trips, and its timeout makes all of its
writes indeterminate.

With merging, the gateway spends 1.5 to 2.6 µs of CPU per command and no function exceeds 8% of the
profile. With TLS and 1 MiB values, the kernel, the cipher and `memmove` take 34%, 33% and 24%; those
copies have not been reduced.
