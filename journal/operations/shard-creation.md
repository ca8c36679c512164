# Creating a shard

These rules were in version 0.1.0. [cluster-identity.md](cluster-identity.md) says why they went, and what replaced them.

## Problem

Founders created a shard as soon as all of them were empty. Two faults followed.

1. Founders that had all been removed, and restarted with empty disks, created a second, empty copy.
   Clients look for a shard at its founders first, so they used that copy.
2. A disk fault before the first election needed an operator (4 of the first 1,000 seeds). A damaged
   replica entered term 1, in which nobody may create the shard. And a majority could begin term 1
   while the others were still uncreated, so one wiped disk made too many replicas excluded.

## Options for the second copy

| Option | Verdict |
|---|---|
| An explicit creation command or flag | Sound. Rejected: `tandemkv server` on empty directories must form a cluster |
| A creation deadline in the configuration, or a marker file beside it | A hand-written file has no deadline, and a copied or read-only one no marker |
| Ask every configured node | One machine of 1,000 that fails to start would block every shard, and it needs a million links. An old configuration may list only the founders |
| A data shard needs a strong read of the map | Chosen. It needs no clock, and holds in any partition |
| The metadata shard's replicas call its former founders, which wait before they create it | Chosen. It is the only source of information when the configuration lists no live node |

What remains cannot be closed without an operator's input: empty founders with the original
configuration, which hear from nobody, have exactly the inputs of a new cluster. The wait is 0.9 s,
the interval after which a stalled connection is opened again, and a new cluster starts that much later.

## Disk faults

A damaged replica now stays in term 0 and persists that it is damaged. Creation tolerates a damaged
minority, as V2 does later. Treating a damaged disk as empty was rejected: a single replica with a
corrupt disk would then serve an empty shard. Term 1 needs the pre-votes of all founders, each after its
creation is durable. Creation needed them all anyway. The simulator's fault budget no longer starts out used up.
