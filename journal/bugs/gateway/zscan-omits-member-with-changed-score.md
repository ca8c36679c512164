# ZSCAN omits members whose score changes

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/zscan_omits_member_with_changed_score.py` shows it.

**Promise.** Sorted sets and scans are the same as in Redis (docs/redis-migration.md), where a full scan returns every member that is present throughout. No difference is documented.

**How it showed.** `ZINCRBY` lowered 100 of 1,000 scores after the first page. The scan returned 900 members, and that of Redis 1,000.

**Cause.** `scan_items` (src/gateway/scan_commands.cc:82-85) pages through a sorted set in the order of the scores, so a member can move behind the cursor. The cells of the items are ordered by member, which would be stable.

**Fix.** A cursor that starts with `m` makes `GetRange` scan the member cells, and `ZSCAN` uses it.

**Rejected.** Returning the whole set in one reply fails above the result limit. Restarting the scan after each change of the record's version never ends on a busy leaderboard.

**Cost.** A new form of cursor in feature level 2. `ZSCAN` no longer returns members by score, which Redis does not promise. It was not timed again.

**Tests.** `test_zscan_returns_members_whose_scores_change`, which fails without the fix, and `test_zscan_sees_earlier_writes_of_its_block`.
