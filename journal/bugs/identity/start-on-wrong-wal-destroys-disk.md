# One start on an old copy, or with another node's WAL, condemns the current disk

Found by a model-labelled review of version 0.2.0, and repeated on real processes.

**How it showed.** Two nodes of three started once on old copies, or with their `wal/` volumes exchanged. After the right files
were back, the shards never served again.

**Cause.** Each case counted as a damaged WAL. The node began a new chain, stored its cursor at once, recycled the segments, and
moved the marker beyond the current disk's end.

**Fix.** A WAL without the cursor's batch, or with a missing or truncated segment, is refused before any write. An intact WAL that
ends before the marker is *old*: the node appends its exclusions to it, and starts no chain and no checkpoint. The current disk is
then usually beyond the marker, and starts unverified. If it is not, `shard vouch NODE` revokes the exclusion. A node also takes
no timed checkpoint before one of its replicas is verified, so an undetected old `wal/` does not change the cursor of the current
store.

**Wrong guesses.** Refusing every old copy would be simpler, but the fault test `disk_faults` rightly expects a minority of them
to catch up by themselves. The design kept the first checkpoint after an old start, which would tie a current `store/` to an old
`wal/`. It also let `shard vouch --all` revoke exclusions; that would release disks known to be old after a declaration that names
none.

**Cost.** An incomplete WAL needs an operator. `HardState` has one more flag in data format 4.

**Test.** `test_wrong_volume_is_refused` and `test_start_on_other_directory_leaves_current_disk_usable[old]` in
`tests/identity/test_wrong_files.py`; `SegmentedWalTest.Refuses*`; `WrongFilesScenario`.
