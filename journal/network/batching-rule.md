# One batching rule

## Problem

Three mechanisms added delay for the sake of batches: the client's fixed 100 µs, the node's pause of 200 µs with a WAL write per 600 µs, and a detector
that cancelled both for programs that wait for replies ([pacing](pacing.md), [client-batching](../clients/client-batching.md)). They were tuned on loopback with five nodes.
With 25 connections a client never counted as busy. On 25 separate machines, whose network is limited by packets, a third of the peak's requests
failed in earlier runs. On the machines of this entry, 0.2.0 failed 1% in 20 s, and drove the echo probe's median to 17 to 26 ms.

Figures are of single runs unless they are ranges. "VM" has 8 cores, five of them for the nodes. "Large VM" has 32. Hosts differ by a factor of two, so
only the figures of one table compare.

## The rule

A wait merges nothing for a sequential caller, which produces at most one item per round trip. So a batch waits only while the mean gap between items is below
three quarters of the round trip, and then for a share of that round trip. A closed loop needs no detection: it falls into step with the batches.

- **The round trip is a running median with one sample per batch.** By calculation, a sample per reply would let one stall of 10 ms raise it thirtyfold.
- **The kernel's round trip** (`TCP_INFO`) was not used. It includes delayed ACKs, which are 40 ms for a client that sends once per frame.
- **Nagle's rule** was not built. It adds half a round trip on average, and the target allows that much in all.
- **The WAL's interval is twice a write's duration.** With writes in succession, waiting callers form two groups that take two writes each, so that costs them nothing.
  Counting each waiter made a lone transaction look concurrent: one pipelined gateway connection had 83% of its rate in 0.1.0, and 101% with `pacing_interval = 0`.
  Waiters now count once per connection and iteration. That change was not timed again.

25 servers and 5 generators at 900,000 operations/s, 20 s each, with one part changed. The echo range is over the five generators.

| | Failed | Causal p50; p99, ms | Echo p50, ms |
|---|---|---|---|
| The rule (a third of the client's measured round trip, which includes the wait) | 0 | 11.0; 49 | 5.8 to 7.0 |
| The same, for 60 s, five minutes earlier | 5 | 6.8; 31 | 3.8 to 5.9 |
| A quarter | 0 | 10.9; 254 | 4.5 to 12.8 |
| 45% | 0 | 7.7; 33 | 3.4 to 6.0 |
| No batching of later replies | 0 | 11.5; 93 | 4.5 to 9.9 |
| No batching of links | 0 | 9.0; 34 | 4.8 to 6.2 |
| No late replies to appends | 0 | 7.9; 35 | 3.4 to 5.9 |
| 0.2.0 | 187,556 | 26; timeout | 17 to 26 |

The two runs of the rule differ more than most variants, so only the gain over 0.2.0 is established. The servers lost about a tenth of their CPU time to their hosts.
A longer wait lowers the network's delay, but raises the ratio to it.

## The wrong guess: that the round trip suffices on loopback

I expected a busy node to lengthen the round trip until batches are large enough. It does, but only near saturation. VM, 200,000 operations/s, 400 shards:

| | CPU, µs | Packets | Causal p50; p99, µs |
|---|---|---|---|
| 0.2.0 | 13.4 | 1.73 | 233; 719 |
| The rule alone | 17.8 | 2.52 | 59; 1,327 |
| With twice the share | 17.8 | 2.52 | 57; 1,071 |
| With a WAL interval of four writes | 17.1 | 2.51 | 54; 1,231 |
| A slower VM: 0.2.0 | 17.6 | 1.51 | 315; 5,183 |
| The rule alone | 21.0 | 2.03 | 135; 4,735 |
| At least 250 µs with 2,048 sessions (chosen) | 16.5 | 0.84 | 299; 3,455 |
| At least 400 µs | 15.1 | 0.65 | 399; 2,495 |
| 250 µs, without batching of later replies | 16.9 | 1.00 | 299; 3,391 |
| 250 µs, without late replies to appends | 16.6 | 0.93 | 299; 2,847 |

So one fixed interval remains, which was [later halved](../measurement/other-targets.md#the-wait-of-batching-clients). No timing can tell 16 callers that wait from an open loop at the same rate: each rule that I worked through on paper (by the span of a batch's arrivals, by
pauses, by the node's duty cycle) had a closed loop that it slowed severalfold, or was the old detector again. The number of open sessions is a fact, and bounds the loss by Little's law.
The remaining case is a program with thousands of open sessions that keeps a few requests in flight. It gets the throughput of a network with 300 µs of round trip.

## Small nodes

A node of the small shape synced 1,200 times a second, mostly for five leaders' batch windows that ended at different times. Deferring the followers' syncs by a window
would have merged them, but would have doubled what a power loss takes. Windows now end on a grid of the wall clock instead, 1 ms early, which keeps the old bound.

| Small shape, VM | CPU, µs | Syncs/s | Packets | Causal p50; strong p50, µs |
|---|---|---|---|---|
| 0.2.0 | 86 | 6,178 | 5.90 | 74; 591 |
| Aligned windows | 74 | 3,784 | 6.20 | 44; 387 |
| And late replies to appends (five runs) | 67 to 72 | 3,770 | 5.5 | 45; 380 |

Late replies lengthen the time for which entries are pending. Near saturation the fast path's share fell from 78% to about 72%, but it did so without them too.

**Half of 0.2.0's CPU time is out of reach with TCP and this window.** On the large VM the kernel has 70% of the loops' samples. An operation needs 1.4 requests, each with
a wake-up, a `recv` and a `send`, and 0.27 syncs of about 100 µs, most of them for witnesses. By my estimate those two alone are half of the old cost.
One connection per pair of nodes would let data carry the links' ACKs, which are 4 to 6% of the time; it was not built.

| Large VM, two alternating runs | CPU, µs | Median of the 100 ms causal p99, µs |
|---|---|---|
| Dense | 48.0; 48.6 | 767; 767 |
| With a pause of 250 µs between iterations | 42.9; 42.4 | 1,151; 1,151 |
| Small | 125; 140 | 415; 511 |
| With the pause | 120; 122 | 639; 703 |

The pause breaks the causal limit, so it was added in a16096a and removed in 5151315.
Without any pause, the loop polled whenever waits were short: dense took 56 µs against 0.2.0's 47 on one host. It now polls only for sequential events.

## The reference shape

Large VM, 300,000 operations/s on 8 cores, 1 million sessions, 8 s:

| | Loops, µs | Causal p99, µs |
|---|---|---|
| All links are read in each iteration | 14.3; 14.3 | 799; 695 |
| Links get 100 µs, or twice the clients' time (chosen) | 13.9; 14.3 | 663; 671 |
| That, with groups of 50 replicas instead of 100 | 14.5 | 631 |
| With link-time optimization | 14.0; 13.6 | 695; 623 |
| Six nodes, which are then not pinned | 16.3 | 1,951 |

The loops take 14 µs per operation at this rate, 11.8 at 400,000/s and 7.2 when overloaded, on different hosts. Much of their cost is thus per shard and window,
not per operation: 400 shards make 100,000 flushes a second, each with four appends and five acknowledgements, whatever the rate. A node with several loops was not built.

## A program that polls once per frame

One iteration completes one request per session, so one move per frame never recovers from any delay. Pipelining a session's requests would need a new
safety rule, and a hidden thread would break the promise of that mode. `poll_events` now goes on, for an eighth of the time since the last call, while a session is behind.
A test covers that; it was not timed over a real network.

## The client under overload

The old gauge refused requests whenever a queue had been long, also after one stall. It now requires a queue that still grows for a request that was sent after the first slow
reply, and then keeps a window of what the node reads in 25 ms. Five nodes on two cores completed 116% of their measured capacity at three times that load, but latency was normal only
4.5 s later; the cause was not traced. The gauge needs 256 queued requests on one connection, so thousands of small clients never trigger it.

## Tests that depended on the old timing

Two scenarios assumed that a flush comes a whole window after an entry. They now wait for their state. A third showed a real delay: an outage was reported only at the next
lookup, up to 300 ms late.
