# `scan` and `export` listed expired records while the clocks disagreed

**Found by** a model-labelled tester of release 0.2.0, for `scan`. `export` had the same code.

**Symptom.** With one of three nodes down and another's clock an hour off, `scan` printed a key that had expired, while `get` failed with `unavailable`.

**Cause.** The command compared deadlines with the time of its markers, which is only the lower bound of the cluster time if the bounds are imprecise.

**Fix.** `scan` now uses [key scans](key-scans.md), which follow X3 and X7 as any read does. The markers say whether their time is precise, and otherwise `export` fails at the first record with a later deadline.
A backup still succeeds, since it stores the deadlines. `export --backup` of such a backup can list those records, with their deadlines.

**Cost.** One more member in the reply to `append_markers`.

**Test.** `test_export_lists_no_expired_record_while_two_clocks_disagree`.
