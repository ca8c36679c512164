# The structure of the client

## Problem

One client carries up to millions of sessions, or one process carries thousands of clients. Both shapes
must stay cheap, and the same code runs in the simulator, in the gateway and inside each node.

## Decisions

The layers are links, routes, calls, write tracking, transactions and sessions, one class each. The
alternatives below were rejected by reasoning unless a figure is given.

- **Session state exists only while it matters:** a request, an unconfirmed write or an unreported loss.
  A table of all sessions would cost about 100 bytes each and a cache miss per request. The price is
  one insertion and removal in a small table per request.
- **Timers are intrusive lists in 1 ms buckets.** A heap costs a logarithmic removal per request, and
  a periodic scan is slow exactly in an outage, when the most requests wait.
- **A connection counts only once the node has answered on it.** That adds one round trip to the first
  request. In return a refusal, a failed TLS 1.3 authentication (which arrives after the handshake) or
  a paused process never holds a request, so the error is `unavailable` and not `indeterminate`.
- **A route's term advances only with a known leader.** The first plan was "the highest term wins". A
  candidate that is cut off from its peers but not from the client would then hide a serving leader.
- **A refusal fails requests only if no replica is reachable,** because a new node may have taken over
  the address of a removed one.
- **A node has two addresses,** tried in turn. The first version let the cluster's address replace the
  configured one, which would break a client behind address translation.
- **Small deque blocks.** With 512-byte blocks a client that had written to 400 shards took 675 KB.
  With 128-byte blocks it takes 387 KB.

One polled thread completed 990,000 causal requests/s in one 1 s run against three nodes (1,000
sessions, 100-byte values), and 250,000 to 600,000 while the machine was busy. Its profile is flat: the
largest item is `malloc` and `free`, at about 15%.

## Lookups that sustained an overload

At first, 100 ms without a reply on a shard started a lookup every 20 ms. With 2,000 clients on one
thread, a short delay multiplied the traffic, and throughput stayed near 1,000 operations/s. Now any
frame from the leader's node postpones lookups (for up to 500 ms), a connected leader makes them at
least three times rarer, and a node with an overdue lookup gets no other. The three changes were
measured only together. At 30,000 operations/s offered, beyond that thread's capacity, three alternating
runs completed 9,500, 13,100 and 10,700 before, and 16,800, 16,900 and 15,700 after.

Skipping every node with any overdue answer was wrong: a lookup is what shows that a node with a long
wait is alive, so its connection was closed as silent.

Failover afterward, as the longest request of 48 sessions on 5 nodes in tmpfs, 8 trials each: 20 to 30 ms
after SIGKILL, and 481 to 530 ms after SIGSTOP.

## A bug that the scripted tests missed

A participant's false condition was merged into the reply twice, the second time with index 0, which
outranked the real index. The first run against real nodes and a quarter of the simulator's seeds showed it.

## Bindings

The C API queues events instead of calling back. A game engine takes them once per frame, and Python
needs no GIL on the I/O thread. The package uses `ctypes`, so one wheel serves every Python version. Its
build backend is in the tree, because pip's isolated build cannot fetch setuptools offline.

The worst gap was asyncio with small values, at a tenth to a twentieth of C++. Three alternating runs
with 1,000 sessions, on a busy machine:

| Version | Requests/s |
|---|---|
| First | 19,000, 20,000, 30,600 |
| Fewer containers alive per request: tuples for operations, shared empty results (kept) | 28,000, 38,000, 40,000 |
| That, and submissions batched per loop iteration | 24,000, 24,000, 31,000 |

The guess that waking the I/O thread per request was the cost was wrong. Batching keeps the `ctypes`
objects alive for longer, which probably adds garbage collection. Python remains about 8 times slower
than C++ here. Not tried: a compiled extension module, and letting a blocking caller run the event
loop itself, which would remove the two thread handoffs that make blocking calls 2 to 5 times slower
than in the polled mode.
