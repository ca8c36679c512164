# Clients for C#, Go, Java and Node

## Problem

A model-labelled trial of a game backend named the lack of these clients as the first obstacle. The gateway has no causal path, and cost about five times the server CPU.
Python, the only binding, had needed about a dozen fixes in [bugs/clients/](../bugs/clients/): lifetimes of native pointers, dropped reports, the order of cancelled calls, and the exit. Four more bindings of the same C API would each repeat them.

## The interface

| Option | Why not, or why |
|---|---|
| The protocol in each language | Five implementations of sessions, transactions and witnesses |
| The existing C API | About 30 functions and 14 structure layouts per binding, most of them by hand in JNI and Node-API. Its pointers must outlive every thread's use, which caused Python's crashes. Open and close block |
| **Encoded commands and events** (`batch.h`) | Five functions. Every object is a number, so a late use is an error and not a crash. Every number has 8 bytes, so a codec has three primitives |

What Python does in its own code is in the library here:

- A thread of the library opens and closes the client, so no binding needs an executor.
- Reports leave the library one at a time, and stay there until the binding says that the callback has ended. The library prints one whose callback threw, blocked the close for 2 s, or never ran before the exit.
- Notifications stay in the C API's bounded queue until the binding asks, so a slow reader gets a gap, as in C.
- Scores and ranges are encoded there. An option is present or absent, and never "0 means the default": a limit of 0 in `remove_range` must not remove everything.

The constants and the 45 builder functions are generated, the latter from one table.
Submissions go through one buffer, which the first thread to find it idle passes on for all. That keeps the order of a session, and of an acknowledgement after its requests. Node submits once per turn of its event loop.
Go and Node poll the eventfd in their own schedulers. C# and Java have a thread that blocks in the library.

## When an interruption is delivered

[Requests behind an interruption](session-interruptions.md) fail until the program has its reply. A future cannot say whether anyone has looked at it.

| Option | Result |
|---|---|
| At the reply's arrival | `a = submit(step); b = submit(reward)` runs the reward if the step fails between the two calls. As a mutation of Go, it fails two cases of the suite, and the history test |
| An explicit `Resume()` | Always safe, but a program that catches the error and retries stays stuck after its first failover |
| Hooks in a subclass of `Task` or `CompletableFuture` | `WhenAll`, `allOf` and `thenCompose` bypass them, which also leaves the session stuck |
| **When a wait ends with the error** | `Submit` and the wait are separate, and `Execute` is both. The first such error reports the interruption, whichever request it belongs to, so a cancelled or missing wait hides none |

For a future, the wait at first ended when the future completed, which [let an unread error deliver](../bugs/clients/unread-futures.md).
Java's future is claimed atomically by either the reply or the cancellation. A call that is cancelled in advance is still submitted, since dropping it while later ones apply was Python's bug.

## Static linking

`libtandemkv.so` needed 22 shared libraries, and now needs libc, libm, libssl and libcrypto. A package has 1.4 MB.

- Debian has no archive of fmt, spdlog or toml++. Their headers hold the implementation, so one file instantiates it.
- **Failed:** linking all of Abseil's archives. Four use local-exec TLS, which a shared library cannot. The library needs only the hash table's, for four small symbols, which it now defines.
- The archive of xxHash lacks the dispatching function, so the library compiles `checksum.cc` without it and hashes with SSE2. That was not timed.
- All this depends on Debian 12's releases, so other builds link as before. A test reads the library's dependencies; it caught xxHash within the hour, when the client began to checksum requests.

## What failed on the way

- Mono's compiler refers to `mscorlib`, whose facade in .NET lacks `IAsyncEnumerable` and `ValueTask`. Debian has no reference assembly of .NET Standard 2.1. `Retarget.cs` rewrites the references, and one assembly then passes on Mono 6.8 and .NET 10.
- Mono hung at the exit while the event thread was blocked in the library. The wait now has a timeout.
- Java rounded a time to live of -1 ms to 0, which deleted the record. All four now round away from zero.
- The library assumed that a failed import uses up a session id. Another change ended that, and the suite found the abort.
- The first history omitted the outcomes of abandoned calls. The checker then reported two violations, and had no exact observation. The likely cause, not confirmed from that history, is that it took a follower of an unrecorded interruption for a new one. The recorder now fetches those outcomes after the next wait.

## Provisional timing

`time_clients.py`, with one node on tmpfs, on four cores of a 32-core VM whose load average was 27 to 45 from other builds and tests. The same client varied by up to three times between runs, so only the ratios mean anything, and roughly.
The mix is 95% causal writes and reads of 100 bytes, and 5% strong increments with an idempotency key. Each cell is the median of three runs of 1.5 s. Series A gave the clients two cores; B gave them three, one shared with the node.

| | C++ or C | .NET 10 | Mono | Go | Java | Node |
|---|---|---|---|---|---|---|
| 1,000 sessions, thousands/s, A | 640 | 343 | 104 | 205 | 450 | 206 |
| The same, B | 239 | 189 | 72 | 96 | 192 | 114 |
| Share of C++, A and B | | 0.54, 0.79 | **0.16, 0.30** | **0.32, 0.40** | 0.70, 0.80 | 0.32, 0.48 |
| One session, median µs, A | 46 | 100 | 195 | 172 | 201 | 94 |
| The same, B | 146 | 123 | 216 | 158 | 177 | 183 |
| The same, median of five runs of 0.5 s | 48 | 106 | 146 | 127 | 105 | 96 |
| 1 MB, 4 sessions, requests/s, A | 1,425 | 871 | 502 | 964 | 1,344 | 1,326 |
| Resident MiB after 1, 5 and 10 minutes of load | | 66, 68, 70 | 62, 54, 62 | 22, 19, 22 | 1,281, 1,283, 1,283 | 98, 115, 106 |

The targets were half of the C++ rate (a quarter for Node), and a latency within 50 µs of C's. **Go and Mono miss the rate.** Node's 0.24 in one further series was just below its target.
In the steadiest series the latencies were 48 to 98 µs above C's, so only Node met that target. The Java figure for memory is with the JVM's default heap sizes.

Go's profile is flat: 42 to 47% in Go, mostly its scheduler and collector, a quarter in the library and a sixth to a quarter in the kernel. `GOGC=800` gave 312,000/s against 186,000/s, probably because the driver has 1,000 stacks to scan and a heap of only a few MB.
Yielding before a submission, to form larger batches, gave +4%, +2% and +20% in three series, all within the noise, and was not kept.

A second profile, on a machine with a load average of 60 to 85, counted CPU time and context switches per request. With 1,000 sessions C++ used 1.3 to 1.6 µs, and Go 6.7 to 9.8 µs: half in Go, a third in the library and `malloc`, and no function above 5%.
Pooling the calls of `Execute`, one allocation per reply and waking waiters outside the mutex changed that by -21% to +18% in six series. With the yield as well it was -27% to +2% in five, at 0.26 to 0.42 of the C++ rate. Neither was kept.
With one session, Go made 6.3 voluntary context switches per request and C 2.2, for 121 µs against 47. The additional ones are in Go's runtime, whose threads sleep and wake at each request. Spinning would hide them only on loopback, and was not tried.

## On an idle machine

The timings above were too noisy to show a gain of a quarter. These ran on a 32-vCPU VM whose other cores had only [other benchmarks](../measurement/runs-0.4.md), with one node on two cores and tmpfs. All variants alternated, in runs of 0.8 s with 1,000 sessions.

| Thousands of requests/s | Clients on 6 cores | On 3 cores |
|---|---|---|
| C++ | 573, 447, 422 | 475, 439, 440 |
| Go, before | 280, 313, 262 | 271, 236, 212 |
| **`Execute` reuses its call, one allocation per reply, and wake-ups outside the mutex (chosen)** | 347, 268, 313 | 371, 307, 284 |
| The same, and a yield before a submission | 358, 275, 495 | 340, 321, 367 |
| .NET, before | 293, 356, 385 | 375, 335, 350 |
| **Calls complete outside the lock (chosen)** | 385, 366, 492 | 399, 354, 363 |
| The same, with grouped continuations | 363, 396, 448 | 313, 358, 347 |
| Mono, before | 97, 84, 109 | 102, 116, 97 |
| **Calls complete outside the lock (chosen)** | 157, 92, 159 | 104, 146, 138 |
| The same, with grouped continuations | 181, 129, 190 | 192, 145, 162 |
| Java | 453, 400, 585 | 419, 366, 531 |
| Node | 234, 189, 275 | 256, 157, 263 |

- **Go and .NET met the target before either change**, so Go's earlier miss was the busy machine's. The changes raised the medians by 12 and 30% in Go, 8 and 4% on .NET, and 62 and 35% on Mono. The ranges overlap, except for Go on 3 cores. The three changes of Go were not timed one by one.
- The yield may gain another 10%, but it would put a submitter behind all runnable goroutines of a busy program. It was not kept.
- Mono's thread pool makes system calls for each continuation, and the kernel had a third of its samples. In [the prototype](grouped-continuations-prototype.patch), a few work items drain a queue of replies, and run the continuations inline.
  That gained 15 and 17% here, and 65% on a busy machine, and still missed the target. It was rejected: a session's tasks could complete out of order, and `Task.Wait` would need a free thread of the pool.
  Only an awaitable of the client's own, instead of `Task`, would avoid both.

`time_clients.py --seconds 1` with the chosen variants, on another such VM, with 6 cores for the clients. Medians and ranges of three runs:

| | C++ or C | .NET 10 | Mono | Go | Java | Node |
|---|---|---|---|---|---|---|
| 1,000 sessions, thousands/s | 502 (459 to 572) | 355 (325 to 370) | 143 (108 to 154) | 318 (277 to 332) | 386 (301 to 457) | 175 (168 to 202) |
| One session, median µs | 161 (153 to 181) | 238 (231 to 258) | 268 (253 to 271) | 218 (209 to 227) | 213 (206 to 228) | 218 (205 to 250) |
| The same on the first VM | 148 (100 to 163) | 215 (148 to 248) | 234 (230 to 245) | 225 (224 to 231) | 198 (192 to 224) | 228 (198 to 229) |
| 1 MB, 4 sessions, requests/s | 1,063 (934 to 1,199) | 1,119 (1,046 to 1,194) | 674 (646 to 711) | 1,076 (1,054 to 1,166) | 1,146 (1,145 to 1,191) | 1,088 (1,061 to 1,251) |
| Resident MiB after 1, 5 and 10 minutes, on a busy VM | | 68, 73, 74 | 55, 68, 80 | 21, 23, 24 | 1,281, 1,281, 1,283 | 99, 110, 121 |

The memory's run had only Go's change. Mono varied between 54 and 80 MiB and Node between 99 and 121, and both were highest in the last minute, at their highest or nearly highest rates. That is under 2 bytes per request, so no object leaks per request, but ten minutes do not exclude a slow growth.

**No client is within 50 µs of C.** Waking a thread is slow on an idle VM: C's latency there is three times that on a busy one. In C, the I/O thread wakes the caller. In a binding, it wakes the thread that takes the events, which wakes the caller or its scheduler.
Running the client's event loop in the language's own poller, as `use_io_thread = false` does in C++, would remove both wake-ups.
