# Idle clients keep their ids

Model-labelled. The runs are of the dense shape: five nodes on six cores, 40 shards and 2,000 clients.

## Problem

Counters per 100 ms showed the same event in three full runs of `peak_recipes.toml` at 21,000 operations/s per core: from 104 to 112 s, the loops had 20,000 to 65,000 page faults per second, against 600 otherwise.
Intervals with a causal p99 above 3 ms had 28,000 to 36,000 on average. Smaller bursts came at about 12, 25 and 50 s. The pool `client_tables` grew by 1.7 MB/s on each node, from 16 to 323 MB, with a constant number of clients.

The first guess was the table of kept results. It was the table of clients. Since [early-client-expiry](../bugs/availability/early-client-expiry.md), a client replaced its id on a shard after 2.5 s without a write, and a closed id stays until the tables fill a quarter of their pool.
Here a client writes to a shard about once a second, so about a tenth of the writes took a new id. By the pool's size, each shard had about 33,000 ids after 3 minutes. Then:

- Each table doubles in one step, into memory that is not yet resident. All 240 tables of the cluster reach the same size within a few seconds.
- Each checkpoint encodes, sorts and writes every id.
- Each replacement costs a `CloseClient` request.
- By the code, it gets worse after about 5 minutes, which no run has reached. Closed ids then expire in each tick, and an expiry finishes a [capture](../storage/long-steps.md#the-capture) in one step.

With 20,000 clients and 2,250 operations/s per shard, nearly every write would take a new id.

## Options

A client replaces its id because a shard that needs memory may forget it after 10 s. If the first attempt with a forgotten id has no reply, its outcome stays unknown.

| Option | Result |
|---|---|
| Advertise the whole `client_expiry` | The prototype of the measurements below. It brings back that bug |
| Expire closed ids after 10 s, also with free memory | Not built. The floor would always be 10 s old, so a write that is cut off for longer could stay unknown in any cluster |
| Keep idle clients for at least 60 s | Not built. Full tables would refuse new clients for 2 minutes |
| A new id takes the slot of the same client's old one | Not built. It changes the replicated state, and a replay could skip the old id's witness record |
| Tell all clients when memory gets short | Not built. That is one step of 20,000 sends, and a client that is cut off does not hear it |
| **Each reply promises 10 s without an early expiry** | Chosen. It adds 2 to 5 bytes to a reply, which earlier clients ignore, and no replicated state |

A client keeps an idle id for a quarter of `client_expiry` if all of these hold. Otherwise it replaces the id as before.

| Condition | Reason | Mutation |
|---|---|---|
| The leader's node has sent a promise in the last 2.5 s | 7.5 s then remain to resolve the write, as before | `R7_trust_old_promise` |
| The id has an entry in the leader's term | An earlier leader may have expired it, and the floor can pass an id without an entry | `R7_trust_promise_of_later_leader` |

A node stops promising when its tables are half full, and expires no idle client early in the next 10 s (`R7_expire_despite_promise`).
It promises again a quarter of `client_expiry` after the shortage, when every id that it may have expired is due for replacement (`R7_resume_promise_early`). `IdleClientScenario` has the tests.
A wrong promise cannot execute a request twice, since the floor still bars the id. It can only leave an outcome unknown.

## Gain

One profile-guided program on one idle VM, with the prototype behind a switch. `peak_recipes.toml` at 23,000 operations/s per core, one run of 112 s each:

| Ids | Causal p50; p99, ms | Strong p99, ms | Intervals of 100 ms with a causal p99 above 1; 3 ms | Loop; batches, µs per operation |
|---|---|---|---|---|
| Replaced | 0.133; 0.76 | 3.6 | 207; 17 | 30.5; 2.5 |
| Kept | 0.120; 0.62 | 3.1 | 102; 5 | 30.3; 2.2 |

With the final code, the pool stayed at 20 MB from the 15th second of a run of 50 s. The host spoiled the same pair for `peak.toml`. [Capacity](../measurement/capacity.md) has the full runs.

## What remains

- A client that hears a node less often than every 2.5 s still replaces its ids. With 50 nodes and one request per second and node, that should be about 8% of the writes. With 1,000 nodes it is most of them.
  Tables then still double in one step, and an expiry still finishes a capture in one. A table in pages that double separately would bound both.
- A client can miss a whole term of another leader that expires its id. If its next attempt, to the old leader, also gets no reply, the outcome stays unknown.
