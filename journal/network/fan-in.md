# The cost of fan-in, and connection storms

All runs are on loopback in 8-core VMs, which also run the generator. Their speed differed by up to 40%
and varied by about 10% between runs, so smaller effects are not established.

## Where an operation's time goes

`single_record.toml` with 2,000 clients, which make 10,000 connections. Totals of five nodes:

| Per operation | At 50,000/s | At 90,000/s | Saturated, 112,000/s |
|---|---|---|---|
| `recv`, `send`, `epoll_pwait2` calls | | 1.2, 1.4, 0.2 | |
| TCP segments, both directions | 4.3 | 3.8 | |
| Sleeps of a loop | 0.33 | 0.07 | 0.02 |
| Loops, µs | 52 | 35 | 31 |
| WAL writers, µs | 12 | 5 | 3.5 |

At 90,000/s, `send` takes 51% of the CPU time, `recv` 8% and epoll 6%. On loopback, a send also runs the
receiver's TCP code and its ACK. Saturated, user code takes 19%. Without any, the gain would thus be 1.24x:
the nodes reach about 80% of what the kernel allows for their present packets, wake-ups and syncs.
Twice durable Valkey needs 1.7x. Only the changes of the last section were kept.

## io_uring

An echo prototype (added in 200a8da, removed in 0b37fa0) alternates between clients and server on one
thread. Median of five alternating runs, in µs per request for the server / both sides:

| Design | 2,000 connections, batches of 64 | 9,000, 64 | 9,000, 8 |
|---|---|---|---|
| Level-triggered epoll (kept) | 9.5 / 20.3 | 7.4 / 14.4 | 8.2 / 15.4 |
| Edge-triggered | 9.1 / 19.9 | 7.4 / 14.5 | 8.9 / 17.4 |
| epoll, and sends batched by io_uring | 9.1 / 19.7 | 7.3 / 14.5 | 9.1 / 18.2 |
| Multishot receives and batched sends | 9.0 / 19.6 | 7.1 / 14.0 | 8.7 / 17.2 |
| epoll, and clients that delay their ACKs | 9.0 / 19.7 | 6.3 / 14.6 | 7.5 / 17.6 |

io_uring saves at most 5% and loses with small batches, since the cost is per packet. A node pays about
twice the prototype's kernel time, probably for cross-core cache misses and wake-ups.

## Tried in the node, at 90,000/s

Each was a change of a few lines or a setting, and was not committed.

| Change | Operations per core-second, without / with | Conclusion |
|---|---|---|
| `TCP_QUICKACK` off before each client send | 25,900 / 27,100; 25,900 / 27,200; 23,300 / 22,500; 24,900 / 25,200 | 8% fewer segments, but the prototype shows that the cost mostly moves to timers and clients |
| The same on both sides | 26,900; 26,000; 26,300; 25,700, against the same runs without | A second system call per request for no clear gain |
| Reno in place of BBR | 24,700 / 24,200; 25,800 / 25,600 | No gain |
| 32 events per iteration in place of 256 | Medians of nine: 26,000 / 25,200 | Worse tails |
| 1,024 events | 26,000 / 25,900 | No gain |
| No witnesses (100,000/s) | 25,400 / 25,400; 25,600 / 27,000 | The guess was 15%, their share of the packets |

Not tried: omitting the Committed reply after a Fast one (3.5% of sends), and clients with one connection
to a node that forwards their requests in batches.

## Connection storms

2,000 cold clients at 30,000 or 40,000 operations/s. The first 300 ms completed almost nothing.

- **The descriptor table.** In a process with threads, each doubling waits for an RCU grace period.
  The programs now allocate 32,768 entries at start. The first second completed 45% and 73% of the offered
  load before, and 100% and 92% after. Recovery took 2.2 and 2.3 s before, and 1.0 and 1.5 s after.
- **One lookup per shard and client.** A node now answers a connection's first lookup for every shard
  that it leads. Data packets in the first second fell from 218,000, 186,000 and 188,000 to 147,000,
  156,000 and 148,000. The p99 was below 20 ms after more than 1.6, 0.9 and more than 1.6 s before, and after
  0.8, 1.0 and 0.7 s with the change.

The worst p99 of a 100 ms interval is still 0.4 to 0.5 s. Four generator threads make all 10,000
connections, which probably explains much of it. A storm with TLS was not measured.

## Packets per operation

The guess was that 2 segments suffice. With TCP they do not: Linux holds an ACK for 40 ms at most on a fast network, so a reply costs a third segment
unless its connection has another request by then. At 60,000 operations/s on 10,000 connections, a fifth have. The witnesses of the 5% of strong writes
add 0.4 segments and their ACKs. Only UDP would reach 2 ([tcp-or-udp.md](tcp-or-udp.md)).

`single_record.toml` with 2,000 clients, 5 nodes and 16 shards, in segments per operation, one run each:

| | 20,000/s | 60,000/s |
|---|---|---|
| Before | 5.25 | 4.20 |
| Clients hold their ACKs (`TCP_QUICKACK` off after a pause) | 5.08 | 3.93 |
| Notices wait 900 ms for a reply while 256 connections await one, on paced nodes | 4.75 | 3.98 |
| Both (kept) | 4.49 | 3.70 |

Holding the ACKs gave 6 to 13% more operations per core-second in these four pairs of runs, so the earlier verdict above is reversed. Doing it on the
nodes too changed no packet count. The later notice costs a round trip to a session that changes shard between 200 and 900 ms after a write, on a connection
that was idle meanwhile. Omitting the Committed reply after a Fast one would save at most 0.1 segments, and was not built.
