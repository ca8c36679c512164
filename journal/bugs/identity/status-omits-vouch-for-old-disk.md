# `status` advises only a restore for a disk that `shard vouch` can release

Found by a review of version 0.3.1.

**How it showed.** A sole replica restarted on an old copy, and a peer reported its later WAL. `status` listed an `empty or damaged disk`, and advised a restore into a new cluster.

**Cause.** The explanation treated all excluded replicas alike, although the report says whether a vouch can revoke the exclusion.

**Fix.** It lists such a disk as `old disk`, and names the command and what it can lose.

**Cost.** None.

**Test.** `StatusAdviceTest.NamesVouchOnlyForSoleReplicaThatItCanRelease`.
