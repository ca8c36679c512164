# A vouch accepts a replica whose last WAL batch is corrupt

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/vouch_accepts_damaged_wal_end.py` shows it.

**How it showed.** One byte of the last WAL batch of a follower was inverted while the leader was down. Its log recommended `shard vouch`, whose declaration was true. The shard then lost an acknowledged write. Version 0.2.0 skips that replica.

**Cause.** A corrupt last batch has no later one, so the WAL counts as old (src/wal/segmented_wal.cc:131). That makes the exclusion revocable (src/worker/worker.cc:133), and `--disk-is-current` revokes it.

Open.
