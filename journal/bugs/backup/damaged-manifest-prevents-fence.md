# A damaged last manifest prevents the fence

A model-labelled tester found it, with `damaged_manifest_prevents_fence`, which is also the test.

**How it showed.** A promotion with `--primary-is-down` passed the manifest. The primary returned, its archiver exited at every start, and both clusters served.

**Cause.** The archiver read its partitioning from that manifest before it looked for a promotion.

**Fix.** An archiver that has opened the archive and cannot start first fences the cluster, if the archive has a promotion.

**Cost.** That exit can wait for shards without a leader.
