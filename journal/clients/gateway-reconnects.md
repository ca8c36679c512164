# Silent reconnects of Redis clients

## Problem

A connection is a session, but redis-py, ioredis and go-redis replace a broken connection and resend
its unanswered commands without telling the application. Two promises are at risk: the report of
lost causal writes goes to a connection that no longer exists, and a resent `HINCRBY coins -3` runs
twice. The protocol has no request id, so no server can tell every resend from a new command.

## The first design, and why it failed

Version 0.1.0 kept hashes of unanswered increments in the gateway's memory, and passed the report of a
lost causal write to the next connection from the same host. It rejected "reply only after the commit"
because that removes the causal path, and a durable marker because of its cost. Checks from outside then found
28 to 103 extra increments in five faults, 9,327 stale reads of 16,000 in one pool, and loss reports that
reached another client. Calling `SET` and `HDEL` idempotent was wrong too: a resend undoes a later write.

## Causal commands

| Option | Verdict |
|---|---|
| One session per host | Rejected: it serializes a pool, and ends with the gateway process |
| An early reply on explicitly pinned sessions | Not built: a second reply path for clients that can use the native library |
| Reply after the commit | Chosen. Merged pipelined writes share the wait |
| Learn the epoch at start or per connection | Rejected: an old connection to a second gateway still reads from a deposed leader |
| Run each causal read as one strong read per shard | Chosen. One strong read of all shards would take locks |

## Resends

| Option | Verdict |
|---|---|
| Replay a stored reply | Rejected: a false match would silently drop a real write |
| Store only that a connection is open | Rejected: after a crash, every new connection's first write would fail |
| Store the hash in the write's own request | Added later for busy connections; see [gateway-leases.md](gateway-leases.md) |
| Store the hash first, in one record per client host | Chosen. Four sessions per host batch the updates |

A client that waits for replies confirms them with its next command, unless its pipeline was long enough to
be split. A multiplexed client such as ioredis confirms nothing, so its last 10 s of writes are kept.

The hard case is a proxy that takes a reply and then closes the connection normally, or leaves it open. The
gateway sees the same bytes as from a client that got its reply, followed by a second client with the same
command. Always refusing would break `INCR` for every pool and script; never refusing duplicates purchases.
The table in docs/gateway.md divides these cases by library and by how the old connection behaved. It is a heuristic, wrong in both
directions for the inputs that the page lists. Of its libraries, only redis-py, ioredis and node-redis were run.

## What needed a second step

- **Idle connections of a dead gateway.** A proxy can hold a reply until the gateway counts it as delivered, and the
  gateway can then crash. Gateways now publish a heartbeat counter.
- **Late requests.** A gateway that resumed after SIGSTOP sent the requests in its buffers, seconds after their resends had been
  refused. Each was applied only once, but after later writes. The per-command check failed in 11 of 60 runs.
  Each write now has a condition on a fence record of its shard, which the refusing gateway raises first: 0 of 60.
  A request that already has 4,096 operations has no room for the condition.
- **Shutdown.** A client that never paused kept its replies from counting as delivered, so SIGTERM ran into its timeout.
- **`TCP_USER_TIMEOUT`** also fires on a zero window. Gateway connections no longer have it.

## Cost

Commands per second of `redis-benchmark`, median (lowest to highest) of three alternating runs, with 50 connections unless
`-c` is given, 5 nodes and 16 shards. The 32-core machine had a load average of about 30 from other work, and
the new code was built with `-O1` against the release's `-O2`, so only the rough ratios mean anything.

| Options | 0.1.0 | New |
|---|---|---|
| `-c 1000 -t incr` | 44,100 (44,100 to 55,400) | 39,900 (37,700 to 42,300) |
| `-t incr` | 21,600 (19,700 to 23,000) | 11,700 (9,900 to 12,200) |
| `-r 100000 -t set` | 15,200 (14,200 to 19,000) | 7,600 (7,400 to 9,600) |
| `-c 1 -r 100000 -t set` | 535 (455 to 557) | 273 (259 to 382) |
| `-P 16 -r 1000000 -t set` | 145,000 (133,000 to 155,000) | 94,000 (75,000 to 97,000) |
| `-c 1 -P 64 -r 1000000 -t set` | 34,500 (33,900 to 35,600) | 24,100 (23,900 to 24,400) |
| `-r 100000 -t get` | 44,400 (36,500 to 46,100) | 41,700 (36,100 to 45,500) |
| `causal get`, 100,000 keys | 51,500 (40,100 to 52,800) | 43,400 (40,200 to 43,700) |
| `causal hset`, 100,000 keys | 30,900 (30,300 to 32,500) | 13,800 (12,100 to 14,200) |
| `-P 16 causal hset`, one key | 762,000 (722,000 to 941,000) | 212,000 (197,000 to 214,000) |

The cost is mostly latency: two durable round trips halve a closed loop's rate, while 1,000 connections lose a tenth.
[gateway-leases.md](gateway-leases.md) removes one of them.
