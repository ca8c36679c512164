# The client's CPU time, and batching by load

All runs are on loopback in an 8-core VM, whose host stole up to 17% of its time. Identical runs of a CPU-bound
client differed by up to 4 times, with the same profile. Packet counts are reliable; small differences of time are not.

## Where the time goes

`peak.toml` at 75,000 operations/s per generator thread, by `perf`: the library takes about 1.8 µs per operation, and the generator's own
code about 1.7 µs, mostly in cache misses. No function of the library has more than 2% of the samples. The rest is the kernel's: polling, and a
packet for nearly every request. A program that only submits 100,000 causal requests/s, and polls once per millisecond, takes 3.8 to 4.4 µs per request in all.
So the packets were the thing to cut.

## Options

| Option | Verdict |
|---|---|
| Hold a request while an earlier packet is unanswered, as Nagle does | Not built. A request that is released by a reply just misses the node's next iteration |
| An interval that is a share of the latency | Not built. It also delays clients that are too slow to fill a packet |
| A fixed interval, for clients with a request per interval for every second connection | Chosen |

One polled client at 100,000 operations/s of `single_record.toml`, on 5 paced nodes. The two quiet rounds of three; in the third the generator fell behind,
which batches by itself:

| `batch_interval` | Segments per operation | Loops' kernel time, µs | Causal p50, µs | Generator's delay p99, µs |
|---|---|---|---|---|
| 0 | 1.15; 1.19 | 10.8; 10.5 | 387; 367 | 623; 439 |
| 100 µs (chosen) | 0.79; 0.84 | 10.1; 10.2 | 463; 395 | 719; 331 |
| 200 µs | 0.63; 0.64 | 8.9; 9.0 | 443; 411 | 435; 307 |

On loopback the sender also pays for the receiver's TCP code, so a node gains more on a real network. 100 µs leaves more of the 1 ms limit.

With an I/O thread, the interval also spaces that thread's iterations, which saves its wake-ups. Three runs each, of causal requests on 400 shards:

| Requests/s | I/O thread, µs per request: without / with | p50, µs: without / with |
|---|---|---|
| 5,000 | 69 to 70 / 68 to 70 | 163 to 187 / 162 to 188 |
| 40,000 | 24 / 12 to 13 | 227 to 254 / 429 to 462 |
| 100,000 | 9.2 to 9.9 / 5.9 to 6.6 | 255 to 275 / 496 to 513 |

These runs had the default timer slack of 50 µs, which the thread has since turned off.

## What needed a second step

- **Slow closed loops.** Python with 16 asyncio sessions fell from 48,000 to 28,000 requests/s. Its replies wait in the program, so its unanswered requests
  never reach the peak by which [pacing](../network/pacing.md) knows a closed loop. A second rule now counts the submissions that follow a reply on the same session
  within 2 ms. With it and one coroutine per call, the rate was 60,000 against the release's 47,000.
- **Programs that poll once per tick.** The first version put batches on a grid, so the last requests before a poll waited for the next one. The
  interval now counts from the last actual send.
- **Threads.** With 1,000 sessions, C had fallen to 82% of the release and C++ to 83% (medians of 19). A poll of 10 µs before `tandemkv_take_event` sleeps, and a queue
  of requests in place of closures, together gave C 115% and did not help C++. The profile of C++ showed a closure around every callback, which only
  interrupting replies need. Those now go to a handler. A last series of 15 confirmed neither gain: C++ had 76% of the release and C 79%, against 80% and 74% before
  these changes, with ranges of 2 to 4 times. This regression remains.

## Against the release

Closed loops of 100-byte values on one node in tmpfs, before the changes under "Threads". Medians of five alternating runs, as a share of 0.1.0:

| Sessions | C++ polled | C++ | C | Python |
|---|---|---|---|---|
| 1, blocking | 83% | 136% | 101% | 101% |
| 16 | 82% | 70% | 81% | 110% |
| 1,000 | 92% | 91% | 87% | 91% |

All ranges overlap. Values of 64 KiB had 93 to 115%, and of 1 MiB 72 to 101%.
