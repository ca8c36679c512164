# One start on a recent copy excludes the current disk

Found by a model-labelled tester, with `tests/reproductions/start_on_recent_copy_excludes_current_disk.py`.

After a reboot, two of three nodes started on fresh copies of their data directories, where no shard could serve, and then on
their own. Their logs recommended `shard vouch`, which skipped every replica. No shard served again.

Every start appends an empty batch and moves the runtime marker, so the original WAL then ends before the marker.
`Worker::recover_replicas` stores an exclusion for that, and `vouch_for_disk` skips excluded replicas.

Fixed: `shard vouch NODE` now revokes an exclusion that only the marker has caused, and the script passes.

Without the reboot, the copy kept the boot id, so the original seemed to have lost batches of its own boot and stayed excluded for good. The marker now
[knows each directory's position](vouch-accepts-damaged-wal-end.md). The tests are `WrongFilesScenario.StartOnCopyOfSameBootCausesRevocableExclusion` and
`test_operator_revokes_exclusion_after_start_on_recent_copy`.
