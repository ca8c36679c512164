# Against nodes of 0.2.0, `restore` and `import` fail with `kind=N is unknown`

Found by a model-labelled tester in 0.3.2. `tests/reproductions/restore_into_old_release_has_unclear_error.py` shows it with that release.

**How it showed.** `restore` printed only `operation 0: kind=119 is unknown`, after it had written its fences. A load failed at its first collection, after the records before it.

**Cause.** Release 0.2.0 has neither key scans nor collections, and the commands did not test for them.

**Fix.** `FeatureCheck` previews the write of a set on each shard concerned, which any replica of 0.2.0 prevents. `restore` and `delete-prefix` do so before their fences.
`import` and `restore --key` need no scan, so they test only the shards of their collections, before the first record; an import from a pipe does so at that line. `scan` names the release too.

**Rejected.** The feature level in `status`, which needs other credentials than `import` does.

**Cost.** One read per shard, also with `restore --dry-run`. A full restore, `--prefix` and `delete-prefix` are refused until the upgrade from 0.2.0 is complete, where they had worked while all leaders were upgraded.

**Test.** `tests/upgrade/test_first_feature_level.py`, whose node reports the level of 0.2.0.

**Since 0.4.0.** Programs of 0.2.0 no longer run beside later ones ([the cluster version](../../operations/cluster-version.md)), so the script is deleted. Commit `3fa47af` has it.
