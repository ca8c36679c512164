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
