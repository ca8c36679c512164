# An old store beside the current WAL counted as verified

## Found by

Two model-labelled testers, on real processes.

## Symptom

After a rollback of the store's volume alone, the node voted as verified with a log that ended before a snapshot which it had
installed. Acknowledged strong writes were lost.

## Cause

The marker covers the WAL. An installed snapshot was recorded only in the store, and recovery skips the entries that do not attach
to the log.

## Fix

V11. The hard state records the store's generation after each installation, before any reply, and after each recovery. A node
whose store has an earlier one exits. Its WAL stays valid for the current store.

## Failed attempts and wrong guesses

The plan was to record the log position. A generation also covers a rebuild of diverged cells, whose log stays the same. Excluding
the replica would outlast the return of the right store.

## Cost

One field in `HardState`, and one WAL record per snapshot. The operator puts the current store back, or empties the data
directory.

## Test

`OldDiskTest.RefusesOldStoreBesideCurrentWal`.
