# Replication per pair of nodes

## Problem

With 400 shards on five nodes, a flush carries one to seven entries of a shard. Each costs four Appends, five replies and five WAL records.
These functions had about 17% of the loops' samples at 300,000 operations/s, mostly in their first access to a shard's state.

## Options

- **One frame with all Appends of a flush, written to the WAL as it is.** Not built. Other messages of a shard would overtake the open frame,
  the link's window works on single messages, and every reader of the WAL would need a second record type. The headers that it saves are about
  12 B per operation. The Appends of a flush already share one `send` and one WAL write.
- **Numbered Appends and one reply for a range (chosen).** The leader keeps the reply that it expects, so the rules of Raft see exactly the
  messages that they saw before. Anything unusual still gets its own reply.
- **Prefetching (chosen, with it).** A link's input and a range both name their shards in advance, so the misses of all shards overlap.
- **The log's index as a ring of offsets (chosen, with it)**, in place of a deque that allocated a node per 32 entries.

## Result

5 pinned nodes on one 8-core VM, 250,000 operations/s, one run each, together with [pacing](pacing.md): the loops' user time fell from 11.8 to
10.5 µs per operation, and their kernel time from 4.5 to 3.4. At 100,000/s without pacing, unpinned, the three changes made no
measurable difference (18.0 against 18.1 µs): a packet there has few shards, so there is little to overlap.

## Wrong guess

Fewer messages were expected to matter most. The leader must still visit every shard that a reply covers, and the visit is the cost.
