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
| Assign every deadline later, not only those of keys | A failover lengthens locks |
| Logical time in the log alone | It stands still with the leader, so expiry is late without bound, and catching up expires new keys at once |

A replay must defer the deadline even if the new leader has not heard of version 4 yet, since the
record's time is `INT64_MAX`. Only a witness that knew the version can have recorded it.

We first meant a new leader to queue the keys of its log's last entries. A replica trims its log in
memory as it applies it, so there are none. Those keys wait for a repeat or for the expiry scan.

**Backups.** The design converted an unassigned deadline with the time of the cut. That time is not
confirmed, and is only a lower bound without a clock quorum, so it could shorten a key. A backup now
keeps the deadline unassigned, and the target assigns it. The cut's time only decides whether
`restore --overwrite` meets the same use of the key: one whose deadline is more than a second later
counts as another, and its repeats get `indeterminate`, which is safe. An export has that estimate
too. At first it had only the time to live, and an import then kept any present key, which broke the
existing test that edits an exported outcome.

**Reads.** Reads and conditions count an unassigned deadline from the present, and so keep their round.
