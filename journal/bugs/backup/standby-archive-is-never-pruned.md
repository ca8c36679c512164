# The archive of a standby is never pruned

Found by a model-labelled tester. `standby_archive_is_never_pruned` shows it.

**How it showed.** That archive kept every base and segment, `archive renew` hung, and an erased value remained.

**Cause.** A standby closes no cut, and pruning and renewal needed a manifest.

**Fix.** While the cluster is a standby, part 1 lists the present bases in `standby-bases/`. Before the first manifest, pruning, renewal and a restarted manifest writer use the last such object.
The bases of the last segments alone would not do: a young archive of a primary has no manifest either, but cuts that need earlier bases.
An archive with cuts from before the cluster became a standby ends its archiver with an error, since pruning it would delete restorable cuts.

**Cost.** That refusal, and a new kind of object, which 0.4.0 ignores.

**Tests.** `test_the_archive_of_a_standby_is_pruned_and_then_has_a_cut`, `test_an_archive_with_earlier_cuts_refuses_a_standby`.
