# One ordered queue with deadlines for scripts and blocking pops

## Problem

A model-labelled tester found three faults in 0.3.3, none of which needs a failure:

| Load | Result |
|---|---|
| 4,000 workers repeat `BRPOP` on 8 queues, with a timeout of 2 s and a socket timeout of 5 s. 100 jobs arrive per second | Most of 2,000 jobs were lost |
| A burst of scripts on one key | Later scripts timed out for 16 to 40 s |
| One client blocks, and another sends `RPUSH` and `BLPOP` | The second got the element in 40 of 40 rounds |

The gateway had three queues: one per key, one per list of a pop's keys, and one for script processes. None had a deadline, and the first and the last ran the commands of closed connections.
Each idle pop cost two transactions in the first, with one round trip per key. Once that exceeded the capacity, the workers reconnected, and their old pops took the jobs.
A pop's first attempt ignored the second queue. Three of Redis's own tests (multiple blocked clients, linked `LMOVE`, circular `BRPOPLPUSH`) failed at random, since a push was answered before the pops were served.

## Design

`WaitQueue` gives every waiter a ticket, and holds the waiters of records, script processes, lists and sorted sets. A waiter leaves at its deadline or when its connection closes.

`WaitingPops` keeps for each key the tickets of its last read and of its last empty read, and one subscription. Only a key's first pop reads it.
A new pop behind an empty read blocks without a request. Its null still needs a read from after its arrival, because a notification can be late or a subscription broken.
It asks for one at half of its timeout, and that read serves every pop that arrived before it.

A write to a key with a blocked pop asks for such a read too, and waits for it: a removal before it runs, and every write before its reply. A move passes the waiting writes on to its destination.

## Options

Only the chosen design was built, so the others have no numbers.

| Question | Option | Verdict |
|---|---|---|
| How a removal yields to blocked pops | A condition "the list is empty" in its request | Rejected: it changes the fingerprint of a keyed request, and its failure would be stored as the outcome |
| | Run it as a transaction | Rejected for the same fingerprint |
| | A turn that excludes the gateway's pushes, and a read by the first pop | Chosen. Pushes share their turn |
| How a script yields to them | It waits for them before its commit, which then fails by its versions | Built first. With a lease, each waited for the other until that expired: 30 jobs beside two polling scripts took up to 9 s |
| | Before its commit it reads whether such a key has items. If so it ends the attempt, and waits | Chosen. That also covers undeclared keys |
| How reads see the served state | They wait in the queue too | Rejected: a read of the end of a chain of moves must find the chain, and other gateways would still see the element |
| | The write's reply waits | Chosen |
| A pop that gets no turn before its timeout | Null | Rejected: a loop that drains a list would end early |
| | `TRYAGAIN`, with the connection's end as for a failed write | Built first. With 2,000 jobs/s, workers then lost their connections although nothing had failed |
| | `TRYAGAIN` alone | Chosen |
| When a pop stops taking items | At its timeout plus a request's | Rejected: under a backlog the first pop is the one whose client is about to leave |
| | At its timeout, or after half of a request's if that is later | Chosen |
| A script's deadline | `--script-timeout-ms` | Built first. 47 of 1,000 scripts behind one that needed a paused node then failed |
| | That plus `--timeout-ms` | Chosen: none failed |
| Order across gateways | A record per key with each gateway's oldest pop | Rejected: a write per served pop, renewals for idle ones, a further read for every `LPOP`, and a stall after each crash of a gateway |

A wrong guess, found by reasoning: a pop that arrives during a read would need the next one. At 2,000 arrivals per second the reads would then never end. So it blocks if the last completed read was empty.

## Measurements

Four cores of a shared machine with a load average of about 35, data on tmpfs, and Python clients. Single runs unless a cell has three.

| Load | 0.3.3 | Now |
|---|---|---|
| The 4,000 workers above | See above | None lost, no socket timeout. Also with two nodes killed |
| The same with 2,000 jobs/s for 10 s | Not run | None of 20,000 lost; 12,216 pops got `TRYAGAIN` |
| 4,000 workers with a socket timeout of 3 s, and 50 producers for 6 s | 3,498 lost of 45,027 pushed | None lost of 4,464 pushed |
| 1,500 scripts/s for 8 s, then 240 in 12 s, with a client timeout of 2 s | 211 of the 240 failed | None failed; the last slow one began after 1.7 s |
| The same with a client timeout of 30 s | Not run | None failed; the last slow one began after 7.2 s |
| Jobs in 6 s, with 20 workers and one producer | 8,489; 8,505; 1,036 | 3,299; 4,379; 5,381 |
| The same with 50 producers | 3,667; 4,122; 2,194 | 3,618; 3,969; 980 |

**Cost.** While pops are blocked, a producer waits for them, so one producer has about half of its former rate. Pops of a key still run one at a time.

**Left.** A pop's commit that is under way when its client leaves takes its item, as does a pop that ends `INDETERMINATE` without an idempotency key. Pops of different gateways have no order.
A removal can overtake a blocked pop if the item comes from another gateway, a blocked move or a script's undeclared key while that removal is under way.

**Tests.** `tests/gateway/test_wait_queue.py`, and `test_blocked_clients_are_served_as_in_redis`, which compares random sequences with redis-server.
