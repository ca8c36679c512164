# Scripts, WATCH, channels and scans in the gateway

## Problem

Lock, rate-limit and cache libraries send `EVAL`. Without it, django-redis fell back to a read and a write, and 800 increments gave 299.
A script's commands depend on what it has read, but a request is a fixed list.

## Options

Only the chosen ones were built, so the others have no numbers.

| Question | Option | Verdict |
|---|---|---|
| Where Lua runs | On a shard's leader | Rejected: one shard only, and a script would stall that node |
| | Coroutines on the gateway's loop | Rejected: Lua 5.1 cannot yield across `pcall`, and no hook interrupts a backtracking `string.find` |
| | Threads | Rejected: such a thread cannot be stopped |
| | Child processes | Chosen: SIGKILL is the time limit, and seccomp the sandbox |
| Conflict detection | A digest of the record | Rejected: linear in its size, and `WATCH` would miss a value that changed and changed back |
| | A stored version | Rejected: every write would pay for it |
| | The cached record's newest pending version | Rejected: failed requests and read locks raise it too |
| | A table on the leader, of the records asked about (G1) | Chosen: one store and one branch per written record while it is unused |
| Reading own writes | A model of each command in the gateway | Rejected: a second evaluator |
| | A preview on the leader (G3) | Chosen. It resends the earlier writes to that key, so many writes to one key take quadratic time |
| Idempotency keys | The native outcome (I1) | Rejected: it would store a version conflict, and a repeat has other operations |
| | The encoded reply in the key's record | Chosen |
| Channels | A record per channel | Rejected: a pattern needs all of them |
| | 128 shared records | Chosen |
| Cursors | A table in the gateway | Rejected: a pool behind a load balancer changes gateways between calls |
| | A record with a time to live | Chosen: one write per page |

## Measurements

[feature-figures.md](../measurement/feature-figures.md#gateway) has the rates. The worst gap to Redis is a script or `SPOP` on one record: over 50 times, against at most 10 elsewhere.

| Variant, 50 connections on one record | Scripts/s with two calls | `SPOP`/s |
|---|---|---|
| Each takes its turn and commits alone | 595 | 605 |
| Up to 16 waiting ones share a transaction (7a72e31, removed in 351275c) | 1,214 | 1,366 |

The shared transaction was removed. Its 100 lines ran one connection's script in another's session, had to repeat a group one by one after any error, and
covered only scripts without an idempotency key, which the default refuses. The gap to Redis stayed 26 times.
The previews then dominate, since they remain sequential. Only an evaluation beside the data, or of a copy of the record, would remove them.

`time_gateway.py` gave ratios of 0.98 to 1.10 to the build before these commands, for `SET`, `HSET` and `GET` on 50 connections with and without pipelines (7 alternating runs).
Pipelined `HSET` on one record gave 0.92, with 1.8 µs of gateway CPU per command against 1.9. The nodes of the two builds differed too.

## Faults of the first version

The differential test, which also runs commands twice inside a script, found these:

- A procedure inside `MULTI` answered in RESP2 on a RESP3 connection.
- `LMOVE` to a key of the wrong type failed the whole script, because its pop could not be undone. Writes now have savepoints.
- `redis.sha1hex` ended its process: OpenSSL initializes itself at its first use, after the seccomp filter.
- A subscriber can get a message whose `PUBLISH` was acknowledged on the fast path just before. A test in which a new login subscribes after "log out" was published failed in 4 of 4 variants.
  `SUBSCRIBE` now reads its records strongly, and skips messages up to the commit index that follows. That costs it two round trips.

A later model-labelled review found these, each of which then failed as a test:

- A failed `LSET` did not abort its block, since only its reply's formatter knew of the error. The differential test had accepted any block whose replies equal Redis's.
- A blocking pop on a half-closed connection got `TRYAGAIN`, but the writes behind it ran.
- `SCRIPT FLUSH` wrote without an idempotency key.
- `LPUSH` created lists in the other order than before, which gained nothing and broke older gateways.
- A push carried its elements once for each stored order, so a value of 8 MiB no longer fitted. Such a push now reads the order first.

## FLUSHDB

django-redis's `clear` sends `FLUSHDB`. It deleted every player of a cluster without `strong_only_fields`, and always failed in one with them.

| Option | Verdict |
|---|---|
| Keep hashes and reply `OK` | Rejected: a program that clears its hashes would silently keep them |
| Mark the hashes that a gateway creates | Rejected: `HSET` would conflict with the whole record, and migrated players would have the mark |
| Databases as key prefixes, and a refusal if database 0 has a hash | Chosen. An append-only file with `SELECT 1` also replays correctly now; its later commands had gone to database 0 |

## Reasons for the rules

- **G1** Equal versions prove that no write lay between two requests. A later leader may reuse an index.
- **G2** A replay runs in another term, so it would fail where the first execution succeeded.
- **G4** Continuous writes would fail every attempt. A lost or expired lease is harmless, since the commit still tests the versions.
