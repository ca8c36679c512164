# ZSCAN omits members whose score changes

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/zscan_omits_member_with_changed_score.py` shows it.

**Promise.** Sorted sets and scans are the same as in Redis (docs/redis-migration.md), where a full scan returns every member that is present throughout. No difference is documented.

**How it showed.** `ZINCRBY` lowered 100 of 1,000 scores after the first page. The scan returned 900 members, and that of Redis 1,000.

**Cause.** `scan_items` (src/gateway/scan_commands.cc:82-85) pages through a sorted set in the order of the scores, so a member can move behind the cursor. The cells of the items are ordered by member, which would be stable.

Open.
