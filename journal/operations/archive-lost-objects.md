# An archiver that does not trust its store

## Problem

Model-labelled testers unmounted the archive's directory, reverted it to a snapshot, and deleted `identity` or the last manifests. The archiver continued behind the hole with healthy metrics,
and readers took an older cut for `latest`. Every success had renewed the archiver's trust in its own numbers.

## Options

Only the chosen ones were built. Nothing was timed.

| Option | Verdict |
|---|---|
| Hold the directory's descriptor | Covers only the remount, and no bucket |
| Test `identity` at each creation | A reverted volume keeps it. Chosen for the objects without a predecessor |
| Test that the predecessor exists | A spare can have rewritten it with other entries |
| Compare the predecessor's index (CB15) | Chosen. The nodes' history then repairs a lost end without a gap. It costs one read for each segment, and two for each manifest, so three round trips of recovery point |
| List what the next cuts need (CB16) | Chosen for holes, lost bases, and a loss between the test and the creation. It takes at most a twentieth of one thread's time, so a large archive notices within minutes |
| Repeat the identity in each manifest | 0.4.0 refuses an index with further fields. Each base has a copy as an object of its own instead |
| `verify` fails if segments follow the last manifest | Any kill leaves that state. Readers assemble those cuts instead (CB17), with the writer's code |
| Former replicas answer from their WALs, or a move waits for the archiver | Not built: the first needs a replica's state, and the second lets a backup delay a repair. A queue in the archiver covers outages of the store |

## What remains

- Replicas that all move while the archiver is down, or its queue is full, leave a gap.
- Only `archive verify` finds changed bytes.
- No reader can notice that the last manifests and the last segments are all lost.
- If a store keeps manifests whose segments it has lost, `verify` fails until they are pruned.
- With `--allow-incomplete`, a transaction's part is absent if its shard's archived log ends before its lock, or after the others have discarded their results.
