# With TLS, the event loop bypassed its reserve of memory

Model-labelled. This was found in the search for the cause of [TLS's longer p99](../../measurement/other-targets.md#tls), of which it explains little.

## Cause

`Credentials` started a thread for each poll of its files, once a second. mimalloc gave that thread a new segment of 32 MiB, which it left behind, since the result of the read outlived it.
A thread that needs memory takes such a segment before a new one. So the loop grew into untouched pages of 4 KiB, and left the resident huge pages of [`HeapReserve`](../../storage/memory-latency.md) unused.

A profile of the loops had 463 samples in page faults with TLS, and 26 without. Of the sampled faults, 95% were in one segment. That mimalloc reclaimed it is inferred from the runs below.

| Dense, 110,000/s, on a busy machine | Page faults of each loop |
|---|---|
| Without TLS, 5 s | 45 to 252 |
| TLS, 5 s | 8,800 to 13,500 |
| TLS without any poll, 5 s | 129 to 1,899 |
| TLS, 8 s | 11,300 to 19,600 |
| **TLS with one thread for all polls**, 8 s, two runs | 191 to 1,769, and 275 to 7,093. Other programs stalled the nodes in both |

## Fix

One thread serves all polls, and is replaced only if its read hangs. `CredentialReloadTest.OneThreadServesAllReadsAndEndsWithTheCredentials` checks that.
On an idle machine, at 138,000/s for 10 s, a loop had 1 to 7,409 faults with the fix, 7,699 to 26,294 without it, and 7 to 7,534 without TLS. The causal p99 was 807 and 791 µs, against 919 and 759, so no gain is shown.
The fix also removes the 0.2 to 0.4 ms per second for which the start and the end of a thread held the loop's core.

Forbidding mimalloc to reclaim segments would leak them. Returning no memory from the thread would put its segment into a cache that the loop also prefers. Neither was tried.
Lookups of host names still have a thread each, but only when a connection opens.
