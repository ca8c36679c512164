# Overload

## Problem

At twice the capacity (1.5 million operations/s offered to 5 nodes), the leaders kept accepting causal
writes while replication fell behind. The backlog reached 580,000 entries, nearly every strong request
timed out, 164,000 writes were indeterminate, and 8 s after the overload the p99 was still 2 s.

The backlog cap (B1) had been expected to pace this. It is per shard, and no shard reached it for long.

## Causes

1. Every connection was read up to 256 KiB per iteration. Fourteen clients could add 3.5 MiB of
   requests, but the link to a follower carried 256 KiB.
2. Requests waited in socket buffers for most of their timeout. The server cannot see that wait, so it
   executed requests that their clients had given up, and then their cancellations.

## Options

- **Deadlines in wall-clock time**, so that the server can drop stale requests. It would make
  availability depend on clocks, and the server would still read and decode them. Not built.
- **A fixed window per connection.** Requests that wait for a lock or a lagging shard would fill it.
  Not built.
- **Chosen:** clients are read up to 16 KiB per iteration and peers up to 1 MiB. The client refuses a
  new request with `overloaded` if replies show that the node's input queue is longer than an eighth
  of the timeout. Order on the connection makes this measurable without the server's help.

With both changes, in the same run: the backlog peaked at 37,000 entries, no write was indeterminate,
747,000 operations/s completed during the overload, and the median was normal within the first 2 s
after it. The two were not measured apart.

## Catch-up after a lag

Lifting a throttle on 167,000 pending entries raised the causal p99 of sessions on *other* shards from
9 to 160 ms (on a loaded machine). The window of 4 MiB let 30,000 entries commit, and be applied, in
one step. With 512 KiB, on a quiet machine, their p99 is 2.7 ms during the 2 s of recovery.

## Elections under overload

On 1,000 machines, overloaded leaders lost their terms. The fault suite's `*_overload` scenarios reproduce
that with 1,000 clients and one limited node. Each figure is the elections of one run.

| Change, each on top of the last | CPU | Uplink | Downlink |
|---|---|---|---|
| None, 8 s | 8 | 8 | 8 (at 4 Mbit/s) |
| Handlers get 10 ms per iteration, and a busy loop always reads its links | 0 | 8 | |
| The round trip extends a link's timeout | 0 | 0 | 8 (at 4 Mbit/s) |
| None, 15 s | 10 | 16 | 10 (at 12 Mbit/s) |
| Both changes | 0 | 10 | 2 |
| A leader with congested links refuses causal requests, and the extension is half as large again | | 0 | 0 |

Links had waited their turn among all ready connections. On a full network queue, TCP backed off for
seconds, so longer timeouts alone only postponed the election. Socket priority for links was not built:
snapshots use them too, and would starve the replies to clients.

`uplink_overload` later proved intermittent, and is probably worse than in the release. On the same seven 8-core VMs it failed 6 of 28 runs at
`b04776d`, and 1 of 28 at `701bbb9`.

- Three runs had 10 to 14 elections, and lost 1,500 to 5,100 causal writes, which their sessions were told. In the two that were read, node 1's
  links began to close 10 s after the limit began. The suspect is `TCP_USER_TIMEOUT` on a queue that stays full.
- In two runs a healthy node handed over its leaderships because "clients cannot reach it" (H4). The suspect is a pause of the one process that holds all clients.
- The sixth had two elections and was not read.

The cost: an election had moved the load off the slow node. With 2.5% of a core, 34,213 requests now
failed instead of 215, and as timeouts, since clients with few requests each do not detect the queue.
A failure during congestion is detected up to 2.7 s later. Handing over leaderships was not tried.

### The causes

The test stayed unchanged. These runs had three at a time on one 8-core VM, which makes failures more frequent.

| Change, each on top of the last | Failed runs |
|---|---|
| None (`bd0ad7b`) | 10 of 15 |
| No `TCP_USER_TIMEOUT` on links, and H4 needs a report from after its pings | 8 of 15 |
| The changes to the timeout below | 4 of 30 |
| H4 waits longer if TCP acknowledges a ping, and exempts a node with congested links | 3 of 14 |
| A report counts only once its client has answered a ping | 3 of 18 |
| A report ages while its heartbeat queues (`9d3b4e8`) | 0 of 30 |

So both suspects explained little, although links had closed 10 s after the limit began. `ss` and `tc` showed the cause: the queue dropped 70% of the packets, round trips
were 0.6 to 1.4 s, and TCP's retransmission timeout reached 3.6 s. The extension was limited to 2.7 s. Reading its code found three ways to lose it, which were not measured apart:

- A heartbeat from a peer that no longer heard this node set it to 0.
- A new connection took the congested round trip for the link's latency. It also got only 0.9 s to open, less than one retransmitted SYN.
- After 30 s any delay counted as latency. Now only a constant one does.

The limit now grows to 30 s while congestion lasts. Raising it at once would be wrong: heartbeats that wait through a pause of 2 s look like congestion, and would hide a dead leader for 24 s.
The cost is that a silent failure during lasting congestion is detected after twelve times the queueing delay.

Every later failure had a false verdict of H4, and none reported a lost write. In one the whole VM had stalled, and one came as the queue filled. The others hit a healthy node after the load.
I first blamed a slow generator, and then reports that TCP had delayed. File times showed that the verdicts came after the generator had exited, so no client could answer.
The reports had waited in node 1's backlog of heartbeats, which state an age and so made them look current. The two wrong guesses' changes stay, since scenarios show that both faults can occur.

One run delivered a signal to campaign 4.5 s late, after the transfer's deadline. The shard was idle; a busy one could lose causal writes that way. This is open.

The rollbacks on a saturated disk were not reproduced. With five nodes on one simulated device of 85 MB/s and 120,000 operations/s, a quarter of the requests failed, and neither
`bd0ad7b` nor `5714ade` had an election or a lost write (one run each).

A node with 2.5% of a core now [hands over](leader-placement.md) after 1.6 s, and no request failed in that run.

## Slow recovery

At `662c2fe`, the `overload` section of `measure_all.py` took 1.1 to 3.7 s to return to normal latency, and over 2 s in five runs of eight.
`7f2f243` did so in one run of five, so a regression was suspected. I guessed at a checkpoint on the two shared cores, and at the copy of all
completions in `encode_state`. Both guesses were wrong: no checkpoint thread appears in a profile of those cores.

The profile, cut into half seconds, showed two things.

1. **The second rise in latency is the `heap-reserve` thread.** All five nodes grow at one rate, so they touch their next regions together. That took
   25 to 62% of the two cores for up to 1.5 s, in the kernel's page clearing. The hypervisor makes each first touch slow ([memory-latency.md](../storage/memory-latency.md)).
2. **The first 1.2 to 2 s are a standing queue.** Clients held each node's queue at 250 ms. A session sends 6 to 10 requests per second in the overload and waits
   for each, so its own queue in the client grew to the timeout. That backlog was served after the overload.

Each group of lines ran alternately. The section measures the capacity anew in every run, so a build with a higher capacity also gets a higher load.

| Design | Recovery, s | Completed, of capacity | Capacity, thousands/s |
|---|---|---|---|
| `encode_state` without the copy | 1.4, 2.1, 1.7 | 104 to 155% | 198 to 252 |
| The reserve thread at nice 10 | 4.1, 2.8, 1.8 | 121 to 142% | 236 to 341 |
| At nice 19 | 3.0, 4.4, 8.6 | 102 to 151% | 262 to 304 |
| No reserve | 1.6, 2.5, 1.3 | 122 to 141% | 232 to 323 |
| | | | |
| Drain the queue to 50 ms once refusals have begun (`5c5a282`) | 0.6, 1.0, 1.4, 1.3 | 120, **85**, 130, 159% | 194 to 202 |
| The same, with the reserve thread at nice 10 | 3.4, 0.9, 1.3, 1.0 | 127, **89**, 125, 118% | 197 to 269 |
| | | | |
| Without draining | 2.2, 1.9, 1.9, 2.3, 1.6 | 116 to 148% | 191 to 259 |
| With draining | **2.5**, 0.5, 1.7, 0.8, 1.2 | 121 to 175% | 185 to 255 |

A lower priority only postpones the page faults into the recovery. These one-line variants were not committed. Draining stays. It refuses nothing before the
queue first reaches the old limit, so a short stall costs what it did. The two runs below 90% were not explained, and did not recur.

The cost is more refusals once a real overload has begun. In 30 s at 900,000 operations/s, where the disk's sync p99 was 0.26 to 1.2 s, failures were
852,000, 699,000 and 822,000 without draining, and 579,000, 837,000 and 1,505,000 with it.

A review found that the first version kept an old overload's peak delay, and could refuse a burst an hour later (fixed in `1f57e09`).

The baseline comparison also ran at `7d979cb`, two fixes earlier, and was worse there: 17,000, 9,000 and 29,000 failures at 900,000 operations/s, and one causal p99 of 25 ms at 300,000.
In five alternating runs at 900,000, `b67c143` had failures in two and `7d979cb` in four, with overlapping counts.

It also ran at `1f57e09`, one small fix before the published run, on a host whose vCPUs waited up to 75 s per run. At 900,000 operations/s, failures were 221,000, 28,000 and 708,000,
against the baseline's 1,270,000, 380,000 and 966,000. At 700,000 on 16 shards they were 437,000, 0 and 304,000, against 1.6 to 2.3 million.
At `662c2fe` those counts had been 24,000 at most, on a faster host. The two commits were not run alternately there, so the cost of draining at the edge of capacity may be a part of that.

## A growing queue, not a long one

The client's gauge took a VM's stall of 100 to 200 ms for an overload, needed 256 queued requests on a connection, and left a p99 near 300 ms.
It now waits until the minima of the queue's length and of its delay have both risen for 1 s, and then adjusts a window by the minimum delay of each 50 ms.

| Option | Verdict |
|---|---|
| The node refuses | Not built. With one request per packet, a refusal should cost nearly as much as an answer |
| The node announces a share that all clients apply | Not built. One importer's standing queue would refuse players |
| A window per connection that may be below 1, with a longer target delay for a smaller one | Chosen. It needs no message |

Five nodes shared two cores of an 8-core VM, with `peak.toml`, 100,000 sessions and six clients. Each row is one run, and they did not alternate.
The host's speed varied: rates of 218,000 to 359,000/s completed, so these runs do not show the share of the capacity.

| Rule, each on top of the last | Offered; completed, thousands/s | p99 of completed causal requests, ms | In single seconds |
|---|---|---|---|
| The old gauge, 12 s | 555; 256 | 303 | 122 to 491 |
| The window alone, 12 s | 555; 262 | 1,196 | 196 to 1,572 |
| A limit of 20 ms on the wait in a session, and a quick return of the window, 12 s | 634; 222 | 95 | 81 to 114 after the first |
| Intervals of 50 ms, and 10 ms in a session, 30 s | 635; 285 | 139 | 61 to 393 after the first; median 106 |

- **The p99 came from the sessions' own queues.** The busiest sessions send faster than requests return under overload. The old gauge hid that, since each refused write also fails those queued behind it.
- **Windows ended in every lull**, and each return cost another second of growth. Within 5 s, three intervals now suffice. The last row ended a window after 900 ms, which is now 700.
- **A burst looked like growth** while the length was that at each request's start. It is now that at the reply. The runs above precede this.
- **A reply without a call does not prove a timeout.** Taking each for one gave samples of 2 s on short queues.
- **2,000 clients are not solved.** In the unit test's model they get 95% of the capacity within 100 ms. On the VM at 190,000/s, the p50 fell only after 12 s and the p99 stayed at the timeout.
  The generator was itself 1.1 s late at its p99, so that run needs more machines. In the model, 10,000 clients with 4 requests/s each lose about 5 s before their windows hold.
