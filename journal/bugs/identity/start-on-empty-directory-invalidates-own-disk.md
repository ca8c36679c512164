# One start on an empty directory condemns the node's own disk

Found by a model-labelled tester in version 0.2.0.

**How it showed.** Three of five nodes started once before their data volume was mounted. With the volumes back, they logged
"corrupt or old disk", and no shard ever served again.

**Cause.** The empty start overwrote the runtime marker with the position of a new log. Recovery took every marker that the WAL
did not contain for proof of damage, and stored a permanent exclusion.

**Fix.** A marker of another log proves nothing, so the replicas start unverified, as after a reboot.

**Cost.** A disk that returns after its node was rebuilt on an empty one is unverified instead of excluded. V1, V2 and V7 cover
that case.

**Test.** `test_start_on_other_directory_leaves_current_disk_usable[empty]` in `tests/identity/test_wrong_files.py`.
