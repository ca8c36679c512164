# A standby does not pass a lost object that new bases have replaced

Open. Found by a model-labelled tester. Script: `standby_stays_behind_repaired_archive`.

**How it showed.** It kept reporting the missing segment or base, also with `--reload-after-gap`, while `latest` was restorable.

**Cause.** The audit's repair raises no `gap_count`, and a load keeps its first cut until a pruning.

**Direction.** Not tried. A missing object could count as a gap once the last cut does not need it.
