# The scenario `gateway_failover` often saw no failed write

Found by the lead model in a run of all fault scenarios. CI does not run this one.

**How it showed.** All 960 writes were acknowledged and survived, and the scenario failed with "lacks a failure". Passing runs had only 1 to 12 failed writes.

**Cause.** The test was wrong. Its partition leaves the gateway connected to every node, so the isolated leader answered within 60 ms, which the fast path allows until the election. A write failed only by chance.

**Wrong guesses.** That the failover was shorter than the gateway's timeout, or over before the writes. With a timeout of 50 ms one run of four still failed, and with a `failure_timeout` of 700 ms two of six.

**Fix.** After the partition, the scenario writes the first field of half of the connections once more. Their next write conflicts at the witnesses, and needs a commit. No assertion or timeout changed.
Six of six runs then passed, each with 6 to 10 failed writes.
