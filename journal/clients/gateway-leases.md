# Fingerprints inside the write's own request

## Problem

The protection against resends ([gateway-reconnects.md](gateway-reconnects.md)) stored each write's fingerprint in the
host's record before the write ran. Two durable round trips halved the rate of a closed loop.

## Options

| Option | Verdict |
|---|---|
| Send the header and the write at once, and reply after both | Rejected: a crash between them leaves an applied write without a fingerprint |
| Always inline, and search only the shard of a new connection's first write | Rejected: a write that waits at a stalled shard has no fingerprint yet, and races its resend |
| Inline under a lease that the header names | Chosen. A reader of the header knows that writes may be missing. It waits until the connection shows activity, or revokes the lease on every shard and reads the fields |

The price of the lease is that wait: three header updates, 50 ms apart, for the first write of a new connection on another gateway.

## What needed a second step

- **The fast path.** A connection's inline field conflicted with its own last write to that shard, which had not committed.
  The leader then called the request contended, and the client skipped the witnesses for every key in it, among them the
  fence record that all connections share. A lease now uses four fields in turn, and the client's hint is per field.
  94% of the writes take the fast path, against 96% without any protection. The two changes were not measured apart.
- **Transactions.** Inline fields on every shard of a merged pipeline save one of three round trips, but lock each fence record.
  `-P 16 -t set` reached 82% and 71% of the release in two series, against 83% with the header, at 13% more CPU in the nodes. Such
  pipelines use the header.
- **A revoked lease** failed its connection's writes until it timed out. The first such failure now ends it.
- **Maintenance** made two system calls per connection every 50 ms to see whether replies were delivered. It now makes them when
  the connection is idle, and otherwise once a second.
- **Many connections.** With 512 leases, `-c 1000` was no faster than without any: CPU time is the limit there, and each lease
  adds 20 header updates per second. The limit is now 128, which did not measurably help either.

## Result

`bench/scripts/time_gateway.py` on an 8-core VM with 5 nodes and 16 shards on its one disk. Thousands of commands per second, as the median (and range) of
three alternating runs, with 50 connections unless `-c` is given. The builds' servers differ too.

| Options | 0.1.0 | Header first | With leases |
|---|---|---|---|
| `-c 1 -r 100000 -t set` | 1.16 (1.08 to 1.22) | 0.57 (0.53 to 0.59) | 1.09 (1.04 to 1.14) |
| `-r 100000 -t set` | 27.1 (24.5 to 28.6) | 13.0 (12.9 to 13.4) | 20.9 (20.5 to 21.7) |
| `-t incr` | 28.0 (26.6 to 30.5) | 16.6 (15.9 to 18.2) | 28.8 (28.4 to 32.5) |
| `-c 1000 -t incr` | 42.9 (41.1 to 50.6) | 35.6 (32.2 to 36.6) | 29.9 (28.0 to 31.1), with 512 leases |
| `-P 16 -r 1000000 -t set` | 84.0 (81.9 to 84.0) | 69.3 (59.6 to 69.5) | 63.2 (59.7 to 64.8) |
| `causal hset`, 100,000 keys | 21.6 (20.5 to 25.9) | 11.9 (11.3 to 12.5) | 18.1 (17.9 to 23.3) |
| `-P 16 causal hset`, one key | 567 (500 to 581) | 151 (148 to 153) | 251 (236 to 267) |

A later series, with 128 leases and a busier host, gave 93%, 82%, 95%, 75%, 87%, 89% and 32% of the release.
A build without any protection, which is incorrect and so an upper bound, gave 89%, 89%, 108%, 93%, 107%, 92% and 40% in it.
So the last row's loss is mostly the wait for the commit: 0.1.0 acknowledged causal writes that it could lose.

## Measured and not kept

A causal write is two requests, the write and a flush. Sent as one strong write without witnesses, `causal hset` on 100,000 keys rose from
14,100 to 18,000 per second, against the release's 18,700, and the pipelined row did not change. That was a two-line experiment which ignored `strong_only_fields`.
A real version needs a flag in the request. It also turns `ROLLEDBACK` into a silent retry, so the fault scenario `gateway_failover` would need another
way to fail a write.
