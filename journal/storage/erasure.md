# Removing deleted values from every file

## Problem

A model-labelled tester erased a player, and `changes` still printed the email address. Two idempotency keys had it too, since a keyed login had returned the record.
No page said so. A search of the files of three nodes after a deletion finds the value in WAL segments and in tables. These copies had no bound at all:

| Copy | Why it stayed |
|---|---|
| An idle node's WAL segment | The history begins at the last index entry that is older than `history_retention`, and an idle node makes no later one |
| A recycled WAL segment | It is renamed, and overwritten only when the writes reach it |
| A table | A merge needs garbage, and one player is a tiny share of it |
| The end of a new table | It overwrites a spare file, which may be 1/16 longer |
| The catalog | It has the first and last key of each table, and a key holds a field's name or a set's member |

The results that a shard keeps for retries, and expired records, have bounds. But both are written into new tables until then, so they must go first.

## Options

| Option | Verdict |
|---|---|
| A procedure that replaces each node's disk | Not built. It needs no code, but copies all data over the network, lowers the redundancy for days, and cannot work with one replica |
| A maximum age of every file | Not built. Every cluster would pay for the merges, and nobody could tell when an erasure is complete |
| Merge only the key ranges of the deleted records | Not built. It would be much cheaper, but the values are also in outcomes, result records and metadata, whose keys the operator does not know |
| A key per player that encrypts the values | Not built. Nodes evaluate conditions and increments on values |
| A command that replaces all files, and exits when that is done | Chosen: `tandemkv purge` |
| Let it strip the results from idempotency keys | Not built. An outcome does not name its records, so every repeat would lose its results. The procedure waits for their time to live |

The WAL leaves a segment by padding it, since a new way to skip one would change the format and the rules of recovery.
The store's rewrite has a cursor per group. A first design selected the tables below a file number, but a merge of a tier copies garbage into new files.

## Cost

One node with 486 MiB on tmpfs, without load, in one run: 38 s until the background scan had passed, at the default `checkpoint_interval`, and 35 s for the files.
With a `checkpoint_interval` of 4 s, where recent batches still raised the pace of merges, the command took 9 s. Its effect on latency, and larger stores, have not been measured.

## Tests

`tests/operations/test_erasure.py` follows the procedure, and leaves out each step in turn. `RewriteLeavesNoFileWithDeletedValue` covers the store.
Each of six clauses was then removed in turn. The first tests missed four: the wait for the expiry scan, the ban on reusing spare files, the new catalog, and the ban on merging old tiers. Each has a test now.
