# Review of the edges: damage, identity, old disks, time and resends

Model-labelled. Reviewers who had written none of the fixes read every limit in the README and `docs/`, and tried
further inputs on real processes. The question for each limit was whether default settings give a wrong answer, a second
effect or an unreported loss while only a minority of the replicas has failed.

## Findings

| Input | Result | Fix |
|---|---|---|
| Drain all founders, and start them on copies from before the drain | All voters of the old view are a quorum, so they served old values | V8 |
| A machine with four of six nodes jumps by 25 h | Its nodes were a majority of the clocks | A machine's nodes count as one clock |
| A sole replica's WAL is truncated or has a flipped byte | Recovery treated it like a replica that a peer will rebuild | It refuses to start, and writes nothing |
| Restore after `config set strong_only_fields` | The target took the older list from its file | The backup carries the list |
| An ioredis without `CLIENT SETINFO` resends; an ioredis waits 16 s for a lost reply | A second effect | Recognized by its `info`; the 15 s count from the close |
| The resend of an applied `APPLY ID` meets an outage | `TRYAGAIN`, which means "not applied" | `INDETERMINATE` |
| ioredis resends a game loop's commands, each in its own segment, and the first is a read or has an `ID` | Its reply overtook the others, which then counted as new. An applied `APPLY ID` got `ABORTED`; a plain write ran again | The first reply waits 100 ms, a long first pipeline may continue, and a resending library's `APPLY ID` fails only with `INDETERMINATE` |
| A scrub ends in a tie, and the leader restarts | The refusal was only in the leader's memory, so the wrong replica answered | Every replica that answered stores the tie |
| Two disks of another cluster hold a quorum of one shard of three replicas | A new client that reached them first took their cluster for its own | The rule for sole replicas in N4 now holds for every replica count |
| A program closes its client after a causal write, or has no `on_lost_writes` and sends nothing more | A loss was reported to nobody | The close waits for the commit, and both cases warn |
| A hosts file has `10.0.0.1`, and `::ffff:10.0.0.1` or `0xa.0.0.1` | Two machines, so the reported tolerance was false | An error that names the line |
| A hosts file starts with `localhost` | Refused as a possible title | Accepted |

The tie could also have gone into the log, which would reach replicas that were down. That was not built: a tie needs a wrong
version among those that answered, and a replica that was down has no part in it.

A warning at every close with an unconfirmed write was rejected, since commit notices take 200 ms and nearly every short
program would print it. A client with siblings still only warns: its wait would run their callbacks inside a destructor.

## Replaced tests

| Test | Verdict |
|---|---|
| A retry keeps the deadline | Deleted with the client's clock, and not replaced. `KeepsDeadlineOfWriteThatIsRetriedAtNextLeader` restores it |
| The checker accepts an `indeterminate` behind another | Needed only for the gateway, but applied to every history. It now needs `has_merged_requests` |
| The backup's hash of the received bytes | No test failed without it. One now changes a byte in a proxy |
| `ServesNewClientThatFirstHearsForeignNode` | The wider N4 makes the node refuse first. The test now hides the other nodes' ids from it, and asserts the same |
| `CommitsNothingWithOldDisksThatForgotLaterTerm` | It could not fail: the deposed leader resigned before a follower had its view. It now requires that both followers log the view, and that the leader stays. `V2_commit_without_answers` fails it |
| `V3_keep_damaged_disk` | Neither a scenario nor 3,000 seeds caught it. `ElectsNoLeaderAmongDisksThatAreKnownToBeOld` does |
| Two interrupted replays; results of crashed clients; a lost expiry; a locked record's expiry; creation; the store; `APPLY ID` | As strict. Their setup changed with the rules, and each keeps or extends its assertions |

## Inputs that found nothing

| Input | Checked |
|---|---|
| 30 rounds that flip, zero, truncate, delete or exchange a random file of one of three nodes, with and without a reboot | All 400 records against a model, twice per round, and the state hashes |
| 14 kills or pauses of one or two of five nodes, while two clocks jump by up to 400 days | 10,327 chains of four writes submitted without waiting, of which 10 were cut, always to a prefix. 7,043 payments that two clients raced under one idempotency key were each applied once |
| Ten rounds in which two of five nodes return on copies of any age or empty, after writes and a `config set` that only they and one dead node had | No answer until that node returned, and then the last value and the stored setting |
| A backup under 8 keyed payers with a node down, by an operator whose clock is off by 25 h or 400 days, restored into 3 shards | All 9,009 payments, repeated there, had their first result and one effect |
| redis-py 4.3, set to retry as version 6 does, under 13 faults of the gateway, a proxy and the nodes | No second effect and no stale read in 8,296 iterations. Its pipelines report the failure instead of resending |
| An ioredis game loop and a redis-py pool under 10 to 14 faults each, also between two gateways and with leases | No second effect beyond the one below, and with ioredis no effect of a command that got `TRYAGAIN` or `ABORTED` |
| `peak.toml` with 2 million sessions and 16 shards, at 50,000 operations/s for 30 s, with a leader killed | The full audit of 2,042,215 records. 32 causal writes were lost and reported |
| Version 0.1.0 writes 1,500 records and keys to 1, 3 and 5 nodes, rebuilds a node, and is stopped, killed or rebooted | The upgraded cluster, and a restore into 7 shards, return the same records and deadline, and refuse repeats of the keys |

## What remains

- A Redis resend runs again in the cases that [gateway.md](../docs/gateway.md#limits) lists. In the first, the gateway receives the same bytes
  as from a pool that opens a connection for a new `INCR`, so refusing one refuses the other. A run met it: a proxy dropped the reply to the first write of five
  new redis-py connections and closed them normally, and all five ran twice. Suspecting every close that comes 100 ms after the reply was
  considered and not built: it refuses ordinary scripts, and misses a proxy that closes at once.
- A leader answers from data that vanished below the checksums until a scrub finds that. Preventing it would take a second replica for every cold read.
- Old or foreign disks that reach no node of the right cluster cannot be told from it.
