# The leader's cost per request

## Problem

After followers began to defer their effects, the profile at 300,000 operations/s was flat: completions 9%, witnesses and locks 9%,
allocation 6.5%, and 7% in the first accesses to a shard's objects. Nearly all of it was cache misses.

## Options

5 pinned nodes on one 8-core VM, 200,000 operations/s for 7 s, three alternating runs. The figures are the loops' user time in µs per operation.

| | Before | After |
|---|---|---|
| The four changes below, together (chosen) | 11.0; 10.7; 11.0 | 9.5; 9.8; 10.3 |
| On top of those, `-O3` with link-time optimization | 10.1; 10.0; 10.0 | 10.5; 10.0; 10.6 |
| On top of those, profile-guided with link-time optimization | 10.1; 10.0; 10.0 | 9.6; 9.4; 9.6 |

The four were not timed one by one, since each is below the noise of these runs:

- Locks and witness records are in one array with one open-addressing index, in place of a tree and a hash map per table.
- A batch of requests prefetches the shards' objects in four passes.
- Completions are prefetched, on leaders and followers.
- `operator new` prefetches the next free block. mimalloc's free lists run through memory that was freed long ago.

Profile-guided optimization repeats, but gains 5% of the user time and 3% of a node's. It would need a training run of a whole cluster in
every build, so it is not used.

## Not built

- **Applying each entry once.** A leader applies an entry to the state of its whole log, and again when it commits. Causal reads need the
  committed cells and a checkpoint needs the committed completions, so a single application would need an undo log.
- **No allocation per request.** A witness record or lock still has its strings, and a value that changes its size gets a new block.
