# A backup was described "as of 1970"

**Found by** a model-labelled tester of release 0.3.1.

**How it showed.** In the first minute after a boot, a cluster of one node does not know the time. `backup` then printed `as of 1970-01-01 00:00:00 UTC`, and so did `verify-backup` and `restore` for that file. Its records were right.

**Cause.** If the cluster time is imprecise, the file has its lower bound, which is 0 without a clock quorum. The commands printed that bound as the time of the cut. A nonzero bound, as with two clocks that disagree, was printed as exact too.

**Fix.** They print `an unknown time` for 0, and add `or later` to any other bound. The file is unchanged, so this also applies to existing backups. The clock of the command's machine is no substitute, since an export compares deadlines with this time.

**Wrong guess.** The test first shifted the uptime with libfaketime, which did not change it for the node. It uses a time namespace.

**Cost.** None.

**Tests.** `test_backup_names_no_time_while_only_node_waits_for_ntp` and `test_export_lists_no_expired_record_while_two_clocks_disagree`.
