# Cluster identity

## Problem

Version 0.1.0 told clusters apart by name, and empty directories formed a cluster by themselves
([shard-creation.md](shard-creation.md)). Outside checks reproduced five faults. An old volume with higher terms overwrote a
re-created cluster. Wiped founders served a second, empty cluster. A wiped sole replica took its old shard back, and the real
copy was erased. Running clients retried for ever against a re-created cluster. A restore overwrote another cluster.
All have one cause: "new" and "lost" looked the same, and so did two clusters of one file.

The options below were compared by reasoning. Only the chosen ones were built.

## Creation

| Option | Verdict |
|---|---|
| The id in the configuration | Rejected. Re-creating from the same file is the very case that failed |
| Two phases: every founder stages the id, and then commits it | Sound, but a command must finish what an interrupted one began, and rival commands need rules for overriding a staged id |
| The id is a hash of random numbers of the founders | Concurrent commands agree without a decision. Two different files would give one id to two maps |
| One write at the first founder, of a map that lists the founders' disk ids | Chosen. The other nodes copy it, by the same path on which a wiped node rejoins. A wipe draws a new disk id, so no repeat can make that disk a founder |

A disk id that lasts for one process is the safest, but a power loss during creation then leaves a majority excluded for ever.
A stored one can return with a disk image from before the creation. So it is stored, and a founder that has restarted is
unverified, like any disk that may be old. That also removed the rule that term 1 needs every founder.

The command needs an answer from every node of the file, not only from the founders. After all founders were replaced and wiped,
a boot script that repeats it would otherwise create the second cluster while the real nodes are down.

## Who is believed

| For | Rejected | Chosen |
|---|---|---|
| An empty node | The first answer: one old volume captures all wiped nodes. A majority of the file: removed founders stay in it for ever. A node that knows a leader: after a power loss, the election needs the empty node's vote | `f+1` nodes with one id, the fewest that can serve a shard |
| A new client | Asking `f+1` nodes, which adds connections to every start | The first node that names a leader. The client needs that answer anyway |
| A client of a replaced cluster | Resetting its terms and going on. Its sessions have seen writes that the new cluster may lack, strong ones too, and no reply can report that | An error that names both ids |

## Upgrade

An id derived from the name and the placement needs no agreement, but gives two released clusters of one file the same id.
The id is therefore committed through the metadata shard. A flag "this cluster was upgraded" would accept released volumes for
ever, so the map lists the nodes that may still come with one. Keeping all of this in the map reused its storage, its polling and
its compare-and-set.

## What failed

- A client that had the new id and reached only nodes that were still upgrading reported a replaced cluster (1 of 3,000 seeds).
  The first fix only dropped the flag from that refusal, which made it a final error about the configuration (9 of 8,000 seeds).
  A refusal in which one side has no id is now `unavailable`.
- The simulator's own map changes lacked the founding disks, so late founders never joined (6 of 3,000 seeds). A node now keeps
  that list through every update.
- With one replica, a foreign node elects itself, so a leader proves nothing. Such nodes compare ids with the others before they
  serve a new client. A tie, or a foreign node that runs alone, cannot be decided.

## Reasons for the rules

- **N1** Empty disks that formed a cluster by themselves could form a second, empty one beside the first.
- **N2** A replaced disk must rejoin without an operator, but its empty log must not count.
- **N3** A disk of an earlier cluster with a higher term would win elections and overwrite correct replicas.
- **N4** Two clusters of one file differ in nothing else, and the right one may be down.
- **N5** Disks of 0.1.0 have no id, and all must get the same one.
- **N6** A copy of the whole cluster that is put back has the same id, but lacks writes that the sessions have seen.
- **N7** The file may be outdated, but so may the disk.

## Why the upgrade from 0.1.0 cannot check a disk

It accepts one disk for each node that has the right cluster name, node id and placement, exactly as 0.1.0 did at every start. These options were compared by reasoning, and none was built.

| Option | Result |
|---|---|
| Compare the random boot ids in the replicas' views | A common one proves the same cluster. But a disk that was down while the others rebooted has none in common either, so a foreign disk with a higher term looks like the only one with the newest writes |
| Compare the cells before serving (D4) | A scrub needs a leader, and a foreign one has replaced the others' last entries by then. The conflict also ends only with all members, so no minority could stay down |
| Require the runtime marker | Refuses every upgrade that includes a reboot. A disk without it is already unverified (V1) |

So no check separates the two cases. `shard compare` after the upgrade reports a foreign follower.
