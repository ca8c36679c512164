# Key scans for clients

## Problem

`tandemkv scan` took a checkpoint and a snapshot on every node, so only operators could use it. Clients and the gateway's `SCAN` need pages, a cursor that survives
a failover, and their own writes. The store has its keys in order but lacks recent writes, and the cache has those in a hash table.

## Options

| Option | Result |
|---|---|
| Write the shard back before each scan | Not built. Any reader could then force checkpoints, and pending causal writes would still be missing |
| Walk all dirty records for each page | Not built. After a bulk load, the cost of a scan would be quadratic |
| Always keep the cache's keys in order | Not built. Every first write to a record would pay for a rare request |
| Keep an ordered index of the unstored records only while a shard is scanned | Chosen. It is built in slices, and costs other requests one branch. The first page waits for the build, which was not timed |
| A cursor of 64 bits, as in Redis | Impossible without state, since the store is ordered by key and not by hash. The cursor holds the last key, and the gateway maps numbers to cursors |

The scan has no rules of its own for locks, fast entries or deadlines: its uncertain candidates become an ordinary read ([K2](../../docs/rules/data.md#key-scans)).

## A wrong guess

The first version reused the store's range read, which returns values. On 3.1 GB of accounts, 100,000 keys took 9.6 s (0.2.0: 14.5 s). With a read of keys only, they
took 3.7 and 5.9 s. These are single runs on busy 8-core VMs.

## Reasons for the rules

- **K1** The store lacks recent writes and may have half of a write-back, and a lock may belong to a committed transaction that creates its record.
- **K2** Each key is then listed exactly if a read of it, at some time during the request, could have found it. Cold records stay out of the cache.
