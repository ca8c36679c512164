# A founder that moved before its upgrade did not start

Found by a model-labelled tester in version 0.3.0.

**How it showed.** A founder without a `host` key was down while the others were upgraded, and returned at another address. It exited, since "the ids, zones or hosts of the founding nodes differ".

**Cause.** A directory of 0.2.0 has no founder hosts, and only a node without a cluster map asked its peers for them.

**Fix.** Such a node takes them from its stored cluster map, which also works if no peer runs.

**Cost.** None.

**Tests.** `test_founders_move_before_their_upgrade`, and `tests/reproductions/founder_moved_before_its_upgrade.py`.

**Since 0.4.0.** Programs of 0.2.0 no longer run beside later ones ([the cluster version](../../operations/cluster-version.md)), so the script is deleted. Commit `3fa47af` has it.
