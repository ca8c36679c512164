# A keyed block with a list command gets `DUPLICATE` across the gateway's upgrade

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/list_block_repeat_across_gateway_upgrade.py` shows it.

**How it showed.** A gateway of 0.2.0 applied a keyed block with `LPUSH`, `RPUSH`, `LTRIM`, `LRANGE`, `LINDEX`, `LLEN`, `TYPE` or `UNLINK`.
Its repeat on a gateway of 0.3.0 got `DUPLICATE` instead of the first reply. The block was applied once. CHANGELOG.md lists this only for other commands.

**Cause.** `compute_fingerprint` (src/client/idempotency.cc:90) hashes the native operations, and 0.3.0 translates these commands into other ones.

Another tester found [the same fault](keyed-list-command-differs-across-upgrade.md), whose file has the outcome.

**Since 0.4.0.** Programs of 0.2.0 no longer run beside later ones ([the cluster version](../../operations/cluster-version.md)), so the script is deleted. Commit `3fa47af` has it.
