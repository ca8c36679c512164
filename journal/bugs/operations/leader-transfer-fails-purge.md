# A planned change of a leader failed `purge`

**Found by** a run of `make test` on a busy machine, in `test_grows_and_spreads_under_load_after_an_interruption`: a preferred leader returned just as `purge` started.

**Cause.** `purge` requires healthy shards at its start, every 10 s and at its end, and took one reading each time. A shard has a problem during every change of its leader.

**Fix.** While all nodes answer, it gives the shards 10 s to become healthy. The test is unchanged.

**Cost.** A shard's lasting problem is reported 10 s later.

**Test.** `leader_transfer_fails_purge.py`, in which 19 of 36 purges failed, and now none. It runs in `make reproductions`.
