# Checkpoints and snapshots that do not stop the loop

## Problem

The design asked for a checkpoint that stores cells atomically with the applied index. A node has
about a million dirty cells by then. Copying them in one step would stall the loop for hundreds of
milliseconds against a p99 budget of 1 ms.

## Options

- **Copy on write per record.** Doubles the memory of hot records and adds a branch to every write.
- **One shard at a time, atomically.** With 16 shards that is still tens of milliseconds.
- **Fuzzy (chosen).** Capture a shard's metadata at index A, then write its dirty cells in slices, with
  whatever committed values they have by then. Effects are blind writes, so replaying the log from A
  converges. A replica with cells from A+k and a log that ends before A+k cannot be elected, because
  A+k is committed. Neither of the first two was built.

The same argument lets a snapshot read the live store without pinning a RocksDB snapshot for the
minute that a large transfer takes. The price: state hashes are comparable only past the newest index
that the cells may reflect, which the replica tracks.

## Catch-up from memory, not from the WAL

The WAL interleaves all shards. Serving one shard from it needs an index of about one item per entry,
or a scan of every segment for every shard. Replicas instead retain committed entries in memory while
some member lacks them, up to `retained_log_bytes` (256 MiB). At one real shard's 200 KB/s that covers
about 20 minutes; a longer outage takes a snapshot.

## Lists as rings

Lists with one cell per sequence number delete a cell on every append, which leaves a tombstone per
chat message in RocksDB. A ring of slots overwrites in place, so the cache coalesces a hot channel to
at most `capacity` cells per checkpoint. The price is a rewrite when the capacity changes.

## Reasons for the rules

- **V6** Cells can be written back while the shard runs, and the WAL still has every promise that the replica made.
