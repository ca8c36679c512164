# Tests that had been weakened

Found by a model-labelled review of the history. Each had been changed after it failed or to save time.

| Test | Weakened to | Now |
|---|---|---|
| The simulator's audit | Three prefixes with small values | Whole records of all shards in one transaction, with large values too. See [the bug that it hid](../memory/large-read-of-several-shards.md) |
| Moves in seeds without the admin service | Never completed, so V8 exempted their sources for ever | The simulator completes them once the views have reached the placement, and requires that after the faults |
| The benchmark's load | Requests of 512 operations, which no node paces | 1,024 |
| Extreme requests | Each case killed after 10 s, and pacing switched off | Version 0.3.0 had restored both. `extreme_requests.py` fails for a failed request, an election or excess memory, and only reports the latency |
| The store's crash tests | 30 steps; values of 1,000 bytes in the crash during a start | 40 steps; values beside the blocks in both |

**Cost.** The two crash tests take about 30 s on a loaded machine. Beside players, the benchmark's load is paced.
