# The archiver continues behind objects that its store has lost

Found by model-labelled testers. Script: `remounted_directory_breaks_archive` and `reverted_archive_volume_loses_later_cuts`.

**How it showed.** After a remount of 4 s, or the return of the volume to a snapshot, no later cut restored until the next daily bases. Logs and metrics were healthy.

**Cause.** The archiver tested its last number only after 10 s without a success.

**Fix.** CB15 and CB16; see [lost-objects](../../operations/archive-lost-objects.md).

**Cost.** Three more reads of the store for each cut, and periodic listings.

**Test.** The first four tests of `tests/archive/test_lost_objects.py`.
