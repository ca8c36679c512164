# Relaying a hot shard's requests through its followers

Built in `da846d5` and removed in `176821e`. Relays cut the leader's packets by three fifths, but did not help on separate machines, where the followers had little capacity to spare.

## Problem

At full size the hottest shard takes 11,500 operations/s from 5,000 clients, one request per packet, at over three packets per request ([scale-runs](../measurement/scale-runs.md)).
Its leader already had a machine to itself. That machine had no idle time, although the node used 41% of a core: packets were the limit.

## Options

| Option | Verdict |
|---|---|
| Combine reads in the client | Not built. A client sends the shard 2 requests/s |
| Followers answer causal reads | Not built. C2, C3 and E2 need a round to the leader anyway, most followers keep no cache, and writes are 45% of the packets |
| Followers relay, and the leader has a virtual connection per client | Not built. It needs a second `Transport` under every reply, and a table with expiry at the leader |
| Followers relay, and the leader answers on the link | Built. The leader keeps no state, and the follower a ring of 4,096 tags |

A busy leader with far more packets than its followers said so in its replies. Each client then sent that shard's small causal reads, causal writes and barriers to one follower,
which forwarded them in the batches of its link. After a refusal, or 100 ms and four round trips without a reply, the client repeated the request at the leader under the same id.
14,000 seeds passed, of which 4,975 relayed a request. Six scenarios passed, and caught two mutations.

To the safety rules a relay is one more connection. Three things depended on the connection, and needed a change:

- Shares (B2) and clock errors (X7) are per connection. On a shared link, one client with a fast clock would hide a suspension of the leader from the others. So a relayed request names its `origin`.
- A connection delivers a request at most once, but the protocol lets a link duplicate frames. A copy could run after the first was refused (R6), so the leader drops a tag that does not ascend.
- Commit notices would keep a packet per client at the leader. The follower sends them, from its own commit index in the write's term.

## On one machine

Five nodes with five shards on one machine, data on tmpfs, no polling, and a round trip of 2 ms through one `tandemkv-relay` per node, which only delays segments.
3,000 clients run `scale.toml` at 20,500 operations/s with small accounts, of which about 11,500 go to one shard. Three alternating runs of 10 s each; packets are the TCP segments of a node's sockets, in both directions.
The runs with relays lack the condition on the busy ratio, which keeps them off here. No operation failed, and every audit passed.

| | Without relays | With relays |
|---|---|---|
| Leader's packets/s | 40,400; 40,100; 41,200 | 15,400; 15,800; 15,700 |
| Leader's CPU, % of a core | 43; 36; 34 | 28; 25; 24 |
| Packets/s of a follower that leads another shard | 15,700 to 16,900 | 25,500 to 26,200 |
| Its CPU, % of a core | 19 to 24 | 26 to 35 |
| Hot channel's p50, ms | 2.3; 2.2; 2.2 | 5.6; 5.4; 5.4 |
| Its p99, ms | 4.7; 4.5; 4.5 | 8.8; 9.2; 8.6 |
| Players' causal p99, ms | 4.7; 4.5; 4.5 | 8.1; 7.9; 8.0 |

The busiest node has 36% fewer packets, but the cluster takes 20 to 28% more CPU time in all, and a leader with spare capacity only loses latency.

With one node of 0.2.0 among the five, no request was relayed. A client of 0.2.0 read and wrote correctly while the others relayed.

## On separate machines

50 servers of 2 cores and 48 generators ran 121,000 operations/s from 5,000 clients, with the hottest shard at its full rate. Each row is one run.

| Build | Result |
|---|---|
| Without relays | No failure in 25 s, and a p50 of 11 to 17 ms on the hot channel. The hot machine was 15% idle, and its followers, which lead shards of their own, 20 to 35% |
| With relays, after a restart of all servers | 20% of the requests failed for 2 minutes, on the hot shard and on its followers' shards. Later phases had a p50 of 12 ms on the hot channel |

The count of relayed requests was not kept, and only the second run followed a restart, so these runs do not prove that relays caused the failures. They show no gain either.
Two causes are plausible, and neither was tested. A follower gets 60% more packets, which one with 20 to 35% of idle time cannot take. And after 100 ms of delay, every client both repeats its request and starts lookups.

Relays could pay where a hot shard's followers are nearly idle. They were removed, since one shard per machine leaves no such followers, and they cost a round trip everywhere.

## Wrong guesses

- That followers have capacity to spare. The rule compared request rates, and never asked how busy their machines were.
- The first rule looked only at packet rates and the round trip, and so was on in the table above. The final rule also required a leader that is 50% busy. The offer then lasted down to a quarter of both limits,
  so a busy phase could leave it on for as long as the shard stayed hot. A narrower band risks oscillation, since relays remove what the rule measures.
- Followers at first refused while their link was congested. A scenario showed that a round trip of 21 ms counts as that, which is when relays are needed. The final rule counted only queued bytes.
- The same scenario showed that every request paid for a refusal, since the leader's next reply renewed the offer. A pause of 500 ms in the client ended that.
