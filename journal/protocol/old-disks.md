# Any minority of old disks

## Problem

V2 accepted "a majority plus one, none excluded" as a quorum. That tolerates one undetected old disk. With two, four
replicas that all lacked a committed write elected a leader: a strong read returned 100 coins where 150 had been
acknowledged. The limit was documented, and the simulator's fault budget was written to stay inside it.

## The quorum

Let `m` voters be missing and `u` be unverified. An earlier quorum of `f + 1` is invisible if it lies within the missing
voters and the old disks, so a set is safe only if `m + min(f, u) <= f`. That leaves a verified majority, or all voters.
The fix deletes one clause. There is no cheaper rule: two rebooted nodes and two that were down cannot tell the run
with old disks from the run without.

The price is an operator after a power loss that also kills a machine. One scenario test relied on the deleted
clause (two rebooted winners and a dead leader). It now vouches for the two disks, and asserts the same.

## Not waiting for snapshots

"All voters" would have made an outage worse that was already 10 to 34 s
([recovery-after-power-loss.md](recovery-after-power-loss.md)): the first view entry would need the snapshot of
every lagging follower. But a commit needs the others only to rule out a vote that an unverified voter has forgotten,
and any answer in the leader's term does that, also a mismatch.

A first version on paper counted any answer of the term. That is wrong: two followers answer, then elect a later
leader with the help of two others, which reboot on old disks and acknowledge the first leader. The answers must follow the
unverified voter's boot. Replies therefore echo the index of the view entry that names that boot id.
`V2_commit_without_answers` is the mutation.

## What a peer can know

| Evidence | Why not, or why |
|---|---|
| The WAL position, or a counter, in heartbeats | It has false positives. A wiped node starts again at 0 and is verified, and a peer that was down still remembers the higher number. Persisting it also advances the peer's own position, without end |
| `replicated_index`, which already travels | It stops while one member is down, which is exactly the case in question |
| Per shard and member, the committed index that it has stored (chosen) | It stays true for ever, since a replica is verified only with every committed entry. It costs one message per follower, at most every 450 ms, and none when idle |

The evidence only guides `shard vouch`. Excluding the replica automatically would gain no safety, as V2 no longer trusts
it, and an excluded replica votes without comparing logs.

Vouching for all running nodes is not the best use of them. With a write on nodes 1, 2 and 5, node 1 old and node 5 dead,
nodes 1, 3 and 4 could elect each other. `--all` verifies a bare majority with the latest logs, which includes node 2.

## Reasons for the rules

- **V1** An old disk has forgotten votes and acknowledgements, and cannot tell that by itself.
- **V2** Any two quorums must share a replica that has forgotten nothing (P1). A sole voter has none to share.
- **V3** Its log says nothing about what it has acknowledged, and it may have been the only voter to know that a view is over.
- **V4** A process crash then costs no verification, since the marker cannot be older than the disk.
- **V7** An operator cannot see which disk is old, but its peers often can.
- **V8** Such a quorum would serve the state from before the replicas moved.
- **V10** A marker proves only that the disk is the last one of its machine. The node may have run on another since.
- **V11** The marker covers only the WAL, and a snapshot is only in the store.
- **V12** Its log may be the last copy of acknowledged writes, and the node's other shards are not affected.
