# Transactions on a few records starve key scans

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/trades_starve_key_scan.py` shows it.

**Promise.** A scan tests each key like a separate read with the request's consistency (docs/client-api.md).

**How it showed.** 300 sessions traded among 100 players on 4 shards, and 99.9% of the trades succeeded, as did a separate strong read of each player. `tandemkv scan player:` failed after 20 s with `unavailable` and no key. Causal scans fail too. With 200 sessions on 200 players, a scan failed in one of several runs.

**Cause.** `KeyPage::build_operations` (src/shard/key_page.cc) tests up to 256 cached keys in one read, whose footprint is every field of all of them. `RequestRules::run_strong_read` runs it only at an instant when none has a lock. Lock intents refuse only parallel and read-only prepares (src/shard/lock_intents.h), so the queued prepares of contended transactions keep overlapping. A retry sends the same page.

**Fix and test.** A request that waits for a lock takes precedence over later prepares; see [bug-overlapping-locks](overlapping-locks.md).
