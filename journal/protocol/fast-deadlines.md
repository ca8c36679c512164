# Keys and deadlines in one round trip

## Problem

Release 0.3.3 made every request that depends on time wait for a round of heartbeats
([cluster-time](cluster-time.md)), and barred it from the fast path. The benchmark used neither keys
nor deadlines, so it did not show the cost. Through a relay with a round trip of 20 ms, a purchase or
trade with an idempotency key took 3.1 round trips, and a causal request on a record with a deadline
2.1. With both in the main job (`peak_recipes.toml`), the fast path fell from 80% to 0, and the CPU
time rose by 17%.

## What is impossible

**An answer from the leader alone.** In one execution, a client reads a record a second before its
deadline. In another, the machines of the client and the leader are first suspended for two seconds,
with their clocks stopped and their messages delayed. Both have the same inputs in both, so the read
finds the record after its deadline.

**A fast strong write that depends on time.** A failover must replay it from the records of any
majority. Those are the same whether that majority and the client were suspended just after the
write or just before it.

So one round trip needs a restated promise. We restated two, and left strong requests alone.

## X8: a key's lifetime is a lower bound

The request stores its time to live in the deadline cell, above 2^62, and the leader replaces that
once the periodic heartbeats have confirmed a later time.

| Option | Result |
|---|---|
| The client sends `ExpireAt(2^62 + time_to_live)` (the prototype) | It plans a request before it has heard any node, so it does not know the cluster version for its first request. Clients of 0.3.3 would keep their round |
| **The node reads `ExpireAfter` on a key's record that way** | Chosen. The request's bytes are unchanged, and old clients lose their round too: 2 round trips instead of 3, since they skip the witnesses |
| Count from the leader's unconfirmed time | Unsound: a suspended leader writes a key that has expired, and the purchase applies twice. Mutation `X8_count_from_unconfirmed_time` |
| Assign without the confirmation | The same, a tick later. Mutation `X8_assign_without_confirmation` |
| Assign every deadline later, not only those of keys | A failover lengthens locks. Mutation `X8_defer_every_deadline` |
| A strong write skips the round, and the witnesses confirm the time | They refuse, but the suspended leader's entry commits anyway. Mutation `X7_leave_confirmation_to_witnesses`. A first form, in which it trusted the client's bound, changed nothing, since a strong request has no such field |
| Logical time in the log alone | It stands still with the leader, so expiry is late without bound, and catching up expires new keys at once. Mutation `X7_logical_time_in_log`, in which the leader's own clock stands for it |

A replay must defer the deadline even if the new leader has not heard of version 4 yet, since the
record's time is `INT64_MAX`. Only a witness that knew the version can have recorded it.

We first meant a new leader to queue the keys of its log's last entries. A replica trims its log in
memory as it applies it, so there are none. Those keys then waited for a checkpoint and the expiry scan, 25 to 35 s. A new leader now finds them among its dirty records,
256 per tick and newest first. Only a key that a checkpoint wrote within its 200 ms still waits for the scan.

**Backups.** The design converted an unassigned deadline with the time of the cut. That time is not
confirmed, and is only a lower bound without a clock quorum, so it could shorten a key. A backup now
keeps the deadline unassigned, and the target assigns it. The cut's time only decides whether
`restore --overwrite` meets the same use of the key: one whose deadline is more than a second later
counts as another, and its repeats get `indeterminate`, which is safe. An export has that estimate
too. At first it had only the time to live, and an import then kept any present key, which broke the
existing test that edits an exported outcome.

**Reads.** Reads and conditions count an unassigned deadline from the present, and so keep their round.

## X9: the client's clock is the second opinion

A causal request carries an upper bound of its submission time, which the client counts from an
anchor that a clock quorum has confirmed. The leader skips the round if that bound is not beyond its
own time, and executes at its own time. A wrong client alone can only cause rounds, and a wrong leader
alone is noticed. Both must be behind, which is the exception that the impossibility above requires.

| Option | Result |
|---|---|
| A lease on the clock quorum alone | Unsound: the suspended leader's lease stands still too. Mutation `X9_lease_on_clock_quorum` |
| Execute at the client's time | Unsound: one wrong client expires locks. `X9_execute_at_client_time` |
| Trust a client on the leader's machine | Unsound: one suspension stops both clocks. `X9_trust_own_machine` |
| The anchor is the bound at the arrival, or the present bound less the wait | Each alone is too low for one fault of the leader: a suspension, or a fast clock. `X9_anchor_from_arrival_bound`, `X9_anchor_from_wait` |
| The client uses the time that its loop has cached | Unsound: a paused thread sends a bound from before the submission. `X9_use_cached_client_time` |
| Hold causal writes until a round confirms them | Sound, and narrows the exception to reads and lost writes. Every commit would wait for a round, and a brief suspension would discard acknowledged writes |
| The machine's id in the Hello (the design) | Needs state per connection in the shards. Three bytes beside the bound need none, and only a client with an anchor sends them |
| Renew by an ordinary request, with a round | 2,000 clients would cause 1,000 rounds a second, and the wait would count as the node's input queue. `ReadTime` waits for the periodic heartbeats instead: two packets per client in 2 s |

A leader with both faults in one wait still gave [an early anchor](../bugs/clocks/early-anchor-hides-suspension.md), which the client now ignores.

A client that never meets a deadline gets no anchor, and sends nothing new.

## X5 with stamps: not adopted

The prototype also made a strong write fast if it only *finds* deadlines, such as a purchase that
requires a login lock. [Its patch](fast-deadlines-prototype.patch) applies to commit `3fa47af`, and has
the first forms of X8 and X9 too, which it calls X7.

1. The write may be fast if its client's bound passes, and every deadline is more than 1 s away.
2. A witness stamps its record with the larger of its own upper bound and the client's.
3. The client completes early only if **all** replicas have stamps before the first deadline.
4. A replay takes the `(f+1)`-th lowest stamp as the record's time, which includes a correct clock.
5. The leader *holds* the entry, and all later ones, from its WAL and its followers until a round confirms the time. After twice `failure_timeout` it resigns and discards them.

Medians in ms from `tandemkv-latency-model --rate 200`, with round trips of 2 ms and syncs of 0.2 ms:

| Workload | Release 0.3.3 | Prototype |
|---|---|---|
| Plain strong write | 2.28 | 2.28 |
| Keyed purchase | 6.31 | 2.28 |
| Keyed trade | 6.32 | 2.28 |
| Guarded strong write | 6.32 | 2.29 |
| Guarded keyed trade | 6.32 | 2.29 |
| Causal read or renewal of a lock | 4.07 | 2.04 |

Without the hold, the witnesses refuse but a suspended leader's entry commits anyway. With four of
five stamps, as in 0.2, two suspended witnesses reach the replay threshold and revive a lock.

It would weaken what strong requests promise, be slow whenever one replica is down, and put held
entries into Raft. A fencing token without a deadline gives guarded writes the same 2.28 ms with none of that.

## The rounds that remain

Strong requests on deadlines, such as logins, still need a round. It asked every link of the node:
about 24 peers and 100 packets per request on 50 nodes. It now asks the nearest quorum and one spare,
which is 8 of 14 peers with 15 clocks, and all only if that has not sufficed after 2.5 ms. Fewer would be
unsound, since any smaller set can be a minority of wrong clocks.

## Results

Median round trips through `tandemkv-relay` at 20 ms: five nodes, 16 shards, 25 requests each from
the Python client, all on two busy cores, one run. `RoundTripScenario` asserts at most 1.2 in the simulator.

| Request | Before (`b1efcafe`) | With X8 and X9 |
|---|---|---|
| Purchase without a key | 1.06 | 1.18 |
| Keyed purchase, with and without a tag | 3.11, 3.19 | 1.14, 1.18 |
| Keyed trade across shards | 3.16 | 1.15 |
| Keyed purchase that requires a fencing token | 3.11 | 1.17 |
| Causal read, write and renewal of a record with a deadline | 2.07, 2.10, 2.07 | 1.03 each |

X8 alone makes the keyed rows, and X9 alone the last. Neither touches the first row, whose
difference shows the noise.

The cost of the recipes, from `reference_run.py --quick` with the data on tmpfs and 250 µs per WAL
write, while the machine also compiled. These are single short runs, with all changes of this page:

| Shape | Workload | CPU, µs/operation | Packets/operation | Fast path |
|---|---|---|---|---|
| 5 nodes, 2,000 clients, 60,000/s | `peak.toml` | 55.5 | 3.99 | 80% |
| | `peak_recipes.toml` | 60.1 (1.08 times) | 4.40 (1.10 times) | 79% |
| 50 nodes, 200 clients, 10,000/s | `peak.toml` | 586 | 16.9 | 80% |
| | `peak_recipes.toml` | 647 (1.10 times) | 17.9 (1.06 times) | 76% |

An earlier pair on 5 nodes had 1.12 and 1.11 times, but the host stole 2.5 cores from its first run.
No function of clocks or keys has more than 0.1% of the profile. What remains is that the workload's
keys have no tag, so a purchase becomes a transaction of two shards, with twice the witness copies, two
decisions and two discards. We estimated that sending a discard with the next request to its node would save 1% of the packets, and overlooked that a packet without a reply
needs an acknowledgement too. With datagrams at 110,000 operations/s, a delay of up to 500 ms alone lowered the packets from 3.21 to 3.10 per operation, in one run each.
`Transport::send_within` cannot do it: the client's thread is not woken while a batch waits, so submissions would wait with the discard.

With that, and with [failures in one round trip](leading-failures.md), on an idle VM: dense shape, six cores, datagrams, one disk, 126,000 operations/s, alternating runs of 40 s with one checkpoint.

| Workload | CPU, µs/operation | Packets/operation | Causal p99; strong p99, ms | Conflict-free fast path |
|---|---|---|---|---|
| `peak.toml`, while the host stole 1.3 cores | 36.4 | 2.83 | 6.3; 16.6 | 89.2% |
| `peak_recipes.toml` | 39.8 | 2.97 | 0.95; 4.99 | 97.0% |
| `peak.toml` | 37.3 | 2.80 | 0.56; 2.98 | 98.9% |
| `peak_recipes.toml` | 39.6 | 2.97 | 0.85; 4.29 | 97.6% |
| The same with one node down, at 100,000/s on tmpfs | 37.0 | 2.93 | 0.48; 3.26 | 95.3% |

The recipes cost 1.06 to 1.09 times the CPU time, and 1.05 to 1.06 times the packets. The medians of a purchase, a trade and a claim are 1.60, 1.62 and 1.76 ms, so a keyed trade has no syncs in series.
The remaining gap in the p99 is in every step, the causal ones too. The loops are 5% busier, and the store's batches cost 2.2 µs per operation instead of 1.4. So the recipes will miss the limits at a lower rate than `peak.toml`.
On 50 nodes with 200 clients at 10,000/s, in one run of 10 s each on a busy machine, they cost 507 against 487 µs (1.04 times), and 10.11 against 9.19 packets (1.100 times).

### Discards

A profile of both workloads on five nodes showed no large item. A purchase with an untagged key takes six entries and a share of an assignment instead of one entry, and that cost is spread over hundreds of functions.
The largest were those of kept results, with 1.5% of the loops' time: a discard follows the last use by about 100 ms, so it misses the cache on every replica.
On 50 nodes with 400 shards, a shard has only a few writes per second, so each discard also had its own replication packets and syncs.

A leader now queues discards. After 40 ms they follow its next write in one entry, whose results are prefetched together, and after 240 ms they leave alone.

| On a busy machine, one run each | Before | After |
|---|---|---|
| 5 nodes, 50,000/s: share of kept results in the loops' profile | 1.46% | 1.00% |
| 50 nodes, 5,000/s: packets per operation of `peak.toml`; `peak_recipes.toml` | 13.65; 15.28 (1.12 times) | 13.63; 14.91 (1.09 times), with delays of 62 and 500 ms |

The CPU time of equal runs varied by 20% there, so it shows nothing. Delays of an eighth of `lock_timeout` and of one kept large results too long, which two scenarios noticed.

| Not built | Estimate |
|---|---|
| `ReadTime` accompanies another request | A renewal takes four packets, since its answer waits for heartbeats. Two fewer are 0.5% of the packets at 120,000 operations/s from 2,000 clients |
| A longer `max_discard_delay` in the client | At most 0.7% of the packets on 50 nodes |
| An assignment waits for the next write | It would break the 200 ms that the guarantees state |

### The final figures

All at `3b915b50`, in an ordinary build, on 8 cores of a VM that also ran builds and tests, with the data on tmpfs.

`time_round_trips.py`, medians of 50 requests: 1.06 round trips for a purchase without a key, 1.05 to 1.06 for the four keyed requests, and 1.04 to 1.05 for the three causal ones.
On a record with a deadline, a strong read takes 2.07 and a strong write 3.10, as does a login.

`reference_run.py --quick --shape dense`, three alternating pairs of `peak.toml` and `peak_recipes.toml`:

| Options | CPU, µs/operation | Packets/operation | Conflict-free fast path of the recipes |
|---|---|---|---|
| `--server-cores 5 --rate 50000` | 56.6 and 61.0; 54.1 and 58.0; 55.0 and 55.1 | 2.88 and 3.07 in each, within 0.01 | 99.0; 98.3; 99.3% |
| `--nodes 50 --shards 400 --set=client_count=200 --sessions=20000 --server-cores 7 --rate 5000 --duration 12` | 931 and 1,057; 1,023 and 1,031; 1,048 and 917 | 13.65 and 14.90; 13.69 and 14.94; 13.72 and 15.09 | 86.7; 89.1; 96.4% |
| `--server-cores 5 --rate 40000 --kill-node 5`, only the recipes, just before that commit | | | 91.4; 91.1; 93.3% |

On 50 nodes the CPU time varies more between runs than the limit of 1.1 allows, so it shows neither a miss nor a pass. `peak.toml` had a fast share of 97% there.
A keyed purchase needs two fast parts, and a witness that waits for a core loses against the commit. That is the probable cause of the two low shares, and was not isolated.
While the host stole 4.4 cores, even five nodes had only 67%.

## Keys at volume

A new key was a cache miss, so it went to a store thread, where the tables' filters ruled it out.
The event loop now asks the cached filters itself (`RecordStore::may_have_record`). A false positive, or
a filter that is not cached, still causes a load. Our first runs showed no gain, because the
leaders still had every record cached, and made no load either way. On one restarted node with 4 shards, at 8,000 keyed
purchases a second for 6 s, in three alternating runs:

| | Loads for 56,000 keys | CPU, µs/purchase |
|---|---|---|
| Before | 56,441, 56,442, 56,441 | 102, 107, 98 |
| With the filters on the loop | 921, 943, 921 | 74, 88, 78 |

`key_volume.toml` for 20 minutes: 2,000 keyed purchases a second with a lifetime of 5 minutes, on three nodes
of 512 MiB that shared two cores with the generator, on tmpfs, with a checkpoint every 30 s. No request failed. For one node:

| Minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 |
|---|---|---|---|---|
| Anonymous memory at the end, MiB | 143 | 168 | 167 | 171 |
| Store, MiB | up to 98 | 77 to 108 | 72 to 127 | 67 to 98 |
| Keys created, and expired | 200,000, 0 | 200,000, 191,682 | 200,000, 198,553 | 200,000, 201,275 |
| Loads | 0 | 0 | 10,463 | 15,447 |
| Median p50 and p99 of 100 ms, ms | 0.64, 5.1 | 0.83, 5.6 | 0.96, 5.6 | 1.28, 6.1 |

Memory and space are level, and expiry keeps pace. The median is not: expiry and loads add a fifth to the CPU
time, and other tests ran on those cores in the last period, so this run cannot say how much of the rise is ours.
The loads, which include those of expiry, are 5 to 8% of the keys. The WAL stayed at 1 GiB from the third minute on.

A key with a small result takes 120 to 220 bytes in each replica's store, depending on the merges, and about 150
on average. A day of 36,000 keys a second is 3.1 billion keys, or about 470 GB per copy: 1.2 GB and 12 MB of filters for each replica of 400 shards.

Five nodes on 8 cores, which each hold every shard, took 36,000 new keys a second with no failure. With a lifetime of 20 s they expired 1.62
million keys in a run of 70 s, but refused 7% of the requests. That is 200 times the keys
per machine of the deployment. [key-expiry-at-volume](key-expiry-at-volume.md) has the cause.

## Reasons for the rules

- **X8** Witnesses and replays then need no clock. Without the confirmation, a suspended leader would write a key that has already expired.
- **X9** A client's clock is the only other one that costs no message. It can only cause a round, so a wrong one alone changes no answer.
