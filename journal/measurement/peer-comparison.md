# A fair comparison with Valkey

## Problem

The first comparison had five leaders against one Valkey primary, left out the clients' CPU time, and counted replies of 3 s as successes.

## Method

Valkey 9.1 is sharded over five primaries with four replicas each. All servers of a system share six cores of an 8-core VM, and two
generator threads have the others. Every run has new servers. A rate holds if nothing fails, and p99 is within 1 ms (causal) and 5 ms (strong).
The ranges are of three alternating runs of 6 s of `single_record.toml`, at `ace5a86`. Fan-in has 1,900 clients, for the limit on descriptors.

| Clients | Operations/s | System | Server CPU, µs/operation | Causal p99, ms | Strong p99, ms | Runs that hold |
|---|---|---|---|---|---|---|
| Multiplexed | 20,000 | TandemKV | 115 to 138 | 0.7 to 0.9 | 2.7 to 3.2 | 3 |
| | | Valkey, durable | 162 to 177 | 5.2 to 10 | 21 to 27 | 0 |
| | | Valkey, asynchronous | 147 to 154 | 0.6 | 0.6 | 3 |
| Multiplexed | 100,000 | TandemKV | 30 to 31 | 1.2 to 48 | 2.7 to 49 | 0 |
| | | Valkey, durable | 39 to 41 | 186 to 1,786 | 213 to 1,835 | 0 |
| | | Valkey, asynchronous | 51 to 53 | 0.8 to 1.6 | 0.8 to 1.4 | 1 |
| Fan-in | 20,000 | TandemKV | 115 to 129 | 2.6 to 238 | 4.4 to 238 | 0 |
| | | Valkey, durable | 148 to 167 | 279 to 582 | 303 to 623 | 0 |
| | | Valkey, asynchronous | 153 to 161 | 0.9 to 1.4 | 0.9 to 1.7 | 1 |

## Result

At equal rates TandemKV takes less CPU time than either Valkey. It does not hold twice the rate of the asynchronous one: the search
found 42,000 operations/s, which two of three later runs held, against 100,000, which none did. On six cores five loops are not pinned,
and the generator's own delay has a p99 of 0.2 to 0.4 ms, so the causal limit is marginal for both. The search should be repeated on a larger machine.

A later build (`9105a19`) held 337,000 against 476,000 operations/s on 12 cores of a large VM, and 119,000 against the same with 2,000 clients. Durable Valkey held no rate down to 3,100.
All these runs had [a weak setup of Valkey](other-targets.md).

Twenty-five Valkey processes have smaller batches than five, so its CPU time per operation is higher than in the first comparison.
