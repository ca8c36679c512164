# A collection's tree kept removed members after a purge

## Problem

An inner node bounds each child by the shortest prefix of the child's first member that exceeds the member before it. A removal never changed a bound. So with similar names, such as
`john.smith.1984` and `john.smith.1985`, a removed member stayed whole in a live cell, which `purge` copies like any other. The first slot of a split node also kept a copy that nothing reads.

A first search with 6,000 random members per collection found nothing, since their bounds have only a few bytes. Reading `order_tree.cc` did.

## Options

| Option | Verdict |
|---|---|
| List the bounds among the copies that remain | Rejected. A leaderboard lives for a season, and a guild for years |
| Rebuild all trees in the purge | Not built. It would log every collection of the cluster |
| Keep each bound a prefix of the first member below it | Chosen. An insertion cannot break that. A removal of a leaf's first member rewrites at most one more inner node. Not timed |

The format is unchanged. [A later fix](old-tree-keeps-removed-member.md) removes the bounds that release 0.3.3 has written.

Test: `test_purge_leaves_no_removed_member_in_tree_of_collection` in `tests/operations/test_erasure.py`, whose three cases failed before.
