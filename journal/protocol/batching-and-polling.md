# The batch window, polling, and what is urgent

All runs: 5 nodes on the 32-core machine unless stated, one run per line unless two figures are given.

## What flushes at once

The design flushed the log for every strong request. The commit (3 of 5 syncs and two hops) then raced
the witnesses (4 of 5 syncs), won 10 to 45% of the time, and cost a round of appends and syncs that
nobody waited for. `single_record.toml` at 20,000 operations/s, on an 8-core machine:

| Fast entries | Strong p50 / p99, µs | Fast share | Server cores |
|---|---|---|---|
| Flushed at once | 559 / 1,311 | 89.9% | 1.86 |
| Left to the window (chosen) | 483 / 935 | 99.7% | 1.49 |
| No witnesses | 543 / 1,119 | 0 | 1.58 |

A client that gets a rejection asks the leader to flush, so only two slow or silent witnesses make a
write wait for the window. Decisions are not urgent either: whoever needs one committed says so.

Urgent flushes follow the WAL's rhythm, so an idle node sends at once and a busy one once per sync.

## The window

The main mix at 400,000 operations/s on 400 shards, with submissions batched every 1 ms:

| Window | Operations per core-second | Causal p99, µs |
|---|---|---|
| 2 ms | 64,000 | 5,503 |
| 5 ms (chosen) | 73,600 | The run had a machine-wide stall |
| 10 ms | 69,000 | 5,055 |
| 20 ms | 68,300 | 3,903 |

The guess was a large gain from long windows, as each visit to a shard misses the cache. It is within
the noise beyond 5 ms, probably because strong requests already flush each shard about every 10 ms. A
longer window delays visibility to other sessions and loses more writes in a crash, so 5 ms stays.

## A minimum interval between syncs

Each WAL write costs about 70 µs of CPU, mostly in wake-ups. With at least 1 ms between writes:

| | Without | With |
|---|---|---|
| `single_record.toml`, 700,000/s: operations per core-second | 149,000; 143,000 | 151,000; 153,000 |
| Main mix, 200,000/s: strong p50, µs | 1,151; 1,167 | 1,535; 1,503 |

A gain of 4% for 0.35 ms on every strong request. A loop that has time to spare spends it on smaller
batches, so saved CPU does not show until saturation, where syncs are slow and few anyway. This was a
ten-line experiment and was not committed.

## Polling

`single_record.toml` at 500,000 operations/s:

| `poll_duration` | Causal p50, µs | Operations per core-second | The same, submissions batched every 1 ms |
|---|---|---|---|
| 0 | 231 | 94,400 | 130,500 |
| 50 µs (chosen) | 171 | 85,600 | 126,400 |

Polling costs 3 to 9% and saves a quarter of the median. Set it to 0 where cores are scarce.

## Pushing or pulling commit notices

Both are built; `commit_notice_delay = 0` selects pulling. With 2,000 clients at 200,000 operations/s
of `single_record.toml`, pushing gave 38,700 operations per core-second and pulling 38,300: no
difference, because each connection had a request every 50 ms for a notice to ride on. Pushing stays,
since it spares a barrier its round trip. A client that is quieter than the 200 ms delay costs one
more packet per write either way, as it pulls after a second; that case was not measured.
