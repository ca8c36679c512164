# The lookups of thousands of clients delay an election

## Problem

In the first [rehearsal](../../measurement/rehearsal.md), the machine that led the hottest shard lost power. Other shards had a new leader 50 ms after the failure was detected. This one had its first after 2.3 s,
lost it again, and failed 225,000 requests in the next minute. Its followers' sent packets rose from 13,000 to 48,000 per second, their sockets dropped 50,000 to 110,000, and their machines had no idle time.

All 5,000 clients had a request waiting. [H8](../../../docs/flow-control-rules.md#fitness-to-lead) should have let them wait for an announcement, and failed in two ways:

- A follower announced the *loss* of the leader. That ended every watch, and the clients polled every 20 to 60 ms just as the election began.
- A watch began only if the answer came before the client's next lookup. So once answers took longer than the interval, none began, and the overload sustained itself.

## Options

| Option | Verdict |
|---|---|
| A longer interval for all clients | A single client would wait for a second at a replica that is cut off with the old leader, and H6 would come later |
| The new leader tells all of its clients | 10,000 packets per shard at the worst moment, mostly for clients that have no request |
| The follower says how many clients wait (chosen) | Below 32 nothing changes. The count also proves that a watch exists, however late the answer is |

With many watchers and no majority, a client can need 2 s to hear from both live replicas, so some requests time out instead of failing after 1.25 s (H6).

## Results

`SlowElectionScenario` has 600 clients and an election that is blocked for 1 s. Without the longer interval they send 32,800 lookups after a crash, against fewer than 4,800 with it.
In the second rehearsal, the same fault failed only 25 requests, all `rolled_back`, and the longest outage was 827 ms. Its servers had a third core, so that run does not show this change alone.
