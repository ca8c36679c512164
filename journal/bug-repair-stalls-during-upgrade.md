# Repair stalls if a node fails during a rolling upgrade

Found by a model-labelled tester in the fixes for 0.3.1. `tests/reproductions/repair_stalls_during_upgrade.py` shows it.

**How it showed.** Two of five nodes were upgraded from 0.3.0, and a third was killed. The shards of these three kept two live replicas until the targets of their moves were upgraded.
`status` named no cause, and `status --check` failed.

**Cause.** `can_decode_log` adds a learner only if a live member has its feature level or a lower one.

Open.
