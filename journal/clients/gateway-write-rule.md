# An exact rule in place of recognizing resends

## Problem

The gateway stored a hash of every write and guessed from library names and timing which commands were resends
([gateway-reconnects.md](gateway-reconnects.md), [gateway-leases.md](gateway-leases.md)). A model-labelled check from outside showed that this was wrong in both directions.
After a plain outage the kernel delivers a closed connection's command after its resend, which charged twice. A program with a connection per request had most of its writes refused.
Without an id, a resend is the same bytes as a new command, so no further case would have helped.

Now a write needs an idempotency key. `--at-least-once` accepts plain writes, except to strong-only fields.

## Keeping plain writes off strong-only fields

The list can change while a gateway runs, and `SET` replaces a whole record.

| Option | Verdict |
|---|---|
| A flag that makes the node apply the check of causal writes | Rejected: that check refuses every `SET`, `DEL` and `EXPIRE`, also of records without such a field |
| The gateway polls the list | Rejected: a write just after `config set` would pass |
| The gateway reads the list from the metadata shard | Rejected: an outage of that shard would fail all plain writes, and the read needs operator rights |
| Conditions that the record has no such field, and the settings' version in the request | Chosen. A node with later settings refuses and sends the list, and the gateway builds the request again |

A write that names such a field is sent too, behind a false condition. A gateway that refused it by itself would never learn that the field had left the list.

## Causal commands

The gateway already replied to a causal write only after its commit, by a write and a flush. With the conditions above it can be one strong write, which also
shares a transaction with its pipeline. That deleted the second reply path and `ROLLEDBACK`. The scenario `gateway_failover` needed that error to fail a write, and now uses a second gateway with a timeout of 200 ms.

## Errors of a write with a key

"Not applied" is false if the library's earlier send was applied. Always answering `INDETERMINATE` would hide every lock conflict.
The gateway now reads the key after a failure, and says `INDETERMINATE` only if the key is used or cannot be read.

## Old records

They have times to live of up to a day. A new gateway cannot list them, since a scan needs operator rights.
Deleting them when the store opens would make replicas differ. So a leader searches its store after each checkpoint, unless a program of 0.2.0 is connected, and deletes them through the log.

## Speed

`bench/scripts/time_gateway.py` on an 8-core VM with 5 nodes on one disk.
Long runs could not resolve 10%: one build gave 428 to 1,742 writes/s on one connection in seven runs. The script now makes 15 short pairs and takes the median of their ratios.
These are the ratios to 0.1.0 for `HSET`, one per series:

| Variant | 1 connection | 50 | 1, pipelines of 64 |
|---|---|---|---|
| As kept | 0.96; 0.98 | 0.88; 0.91; 0.95 | 0.83 |
| Nodes with `pacing_interval = 0` | | 0.95 | |
| Nodes unpinned | | 1.10 | |
| The gateway claims a core too, which on 8 cores unpins all loops | 0.88; 0.88 | 1.02; 0.96 | 0.90; 0.88 |
| That, and no batching in the gateway's client | 0.94 | 1.03 | 0.84 |
| The claim, and nodes with `pacing_interval = 0` | | | 1.01 |

The guess was the client's batching, which made no difference. The gateway's CPU time per command equals that of 0.1.0, and both gaps are in the nodes.
Five pinned loops leave three cores to five WAL threads, the gateway and the generator. And a single pipeline's transaction looks like concurrent traffic, so its replies and WAL writes wait for a batch.
The gateway's claim (673c0f6) gained on 50 connections what it lost on one, and the commit "Leave the gateway's loop unpinned again" removed it.
Not tried: letting a WAL thread use its own loop's core while that is mostly idle.

After the WAL counted its waiters per connection ([batching-rule](../network/batching-rule.md)), another series gave 0.95, 0.88 and 1.02 for the three columns above.

### On 32 cores

With a core for every thread, 16 of 23 strong cases reach 0.1.0's rate ([feature-figures.md](../measurement/feature-figures.md#gateway), at 788381d). Two workloads missed in every series on a quiet machine:
`INCR` on one record from 50 connections (0.92, 0.80, 0.90), and `APPLY ID` on one record from 50 (0.91, 0.87, 0.94).
Elsewhere `sendto` has about half of the gateway's samples, and no function of its own has 5%.

| Variant | Result | Verdict |
|---|---|---|
| A lone strong read probes only two followers, and the others after 1 ms (081e4d9, removed in 788381d) | Sequential `GET`: 3,968 against 3,676/s, and 137 against 207 µs on the nodes. With a connection per command, 2,874 against 3,012. One pipeline, 7,207 against 8,556 | Removed. A guess at the loss: the next leader is more often asleep |
| The gateway's client batches for a fixed 80, 160 or 300 µs | `INCR`: 28,100, 32,500 and 31,200 against 30,300/s. `HSET` and `GET` on 50 connections did not move | Not kept |
| The gateway's client does not batch | Within the noise. Strong writes give its rule no sample of the round trip, so they were not batched anyway | Not kept |
| That, and nodes with `pacing_interval = 0` | `INCR`: 33,100 against 27,400/s, and 30,500 in 0.1.0. `APPLY ID`: 29,300 against 26,900, and 30,700. The nodes take 6% and 27% more CPU time | The default stays |

Two builds with the same path for writes gave 30,800 and 27,400 for `INCR` in one series, so only the sign of the last row is established.
The second row varies the gateway, to no effect, and its loop is busy for only 55 to 67% of the time in these two workloads. So the likely cause is the nodes'
[batching](../network/batching-rule.md): every write to a contended field waits for its commit, and so for the intervals of the links, the WAL and the reply. Which of the three matters was not measured.
