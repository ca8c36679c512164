# One divergent replica and a snapshot stop a shard

Found by the simulator, and on real processes by a model-labelled tester. Open: `tests/reproductions/divergent_replica_and_snapshot_need_operator.py` is expected to fail.

**How it shows.** One of three replicas silently differs, and another gets a snapshot before a scrub has noticed. The shard refuses every request until `shard rebuild`.

**Cause.** The snapshot only repeats its sender, so one version stands against one. Counting it would let a divergent leader outvote the intact replica, and the cell counts do not tell a lost write from a lost deletion.
Scrubbing before the snapshot does not help, since the receiver is empty or behind. Refusing only the records that differ would take a comparison by ranges, which was not attempted.

**The oracle.** After such seeds failed, the simulator accepted a lasting conflict with any number of replicas, and skipped its check of convergence. It now accepts one only among three replicas,
rebuilds the divergent one as an operator would, and requires the lost cell and convergence.
