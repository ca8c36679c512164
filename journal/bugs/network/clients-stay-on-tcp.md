# Clients stay on TCP after a restart or an outage, and find a crash late

## Problem

A connection that falls back to TCP stays there, and costs a third packet per exchange. Two ordinary events made most clients fall back:

| Event | Cause | Evidence |
|---|---|---|
| A restart beside 20,000 clients with TLS | The node refused the Opens that it could not answer within 700 ms | [58% ended on TCP](../../network/tls-at-scale.md#results) |
| A partition or a power loss | An attempt tried UDP for 1 s, and then TCP until it timed out. So the attempt that met the node's return was mostly in its TCP part | 37,000 TLS handshakes at eight nodes after the return of their zone, in the first [rehearsal](../../measurement/rehearsal.md) |

Separately, only an ICMP error told a client of a crash. Linux limits those to about one per second and destination, and firewalls filter them. The client then waited 100 ms before its lookup.

## Changes

| Change | Alone |
|---|---|
| A node answers Busy while an Open waits, and the client repeats it for up to 8 s (M8) | `time_restart.py --tls --clients 20000 --crash`: all but the four peers' and operator's connections were on UDP, and only 5 `rolled_back` failed. The node accepted 3,900 per second. One run |
| When TCP connects after an unanswered Open, the client tries a stream once more | 263 TLS handshakes after the zone's return in the second rehearsal, which had both changes |
| The first retransmission starts the lookup (H8) | `LookupStartsFailoverWithoutIcmp`: 101 ms before, and now within the 80 ms of the scenario with ICMP |

A move from TCP back to a stream would cover both causes, but needs a second protocol like M9, and still costs the TLS handshake when the node can least afford it.
The limit of 8 s exists because anyone can fill the queue with Opens. The second attempt costs 700 ms per connection where UDP fails for one node only.
The early lookup also follows a mere delay of 20 ms or more. H8 limits it to one per second, client and shard.

After a crash, a client that sends the node nothing notices only at its next check (H10). So 76% had returned after 5 s, and 92% after 10 s, before the node led again.
