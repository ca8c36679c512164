# Running clients never found a leader after a copy of the cluster was put back

Found by a model-labelled tester of the documentation.

**Symptom.** After the documented file-level rollback, `status` was healthy and new clients were served. Running clients and gateways got `unavailable`, with no reachable leader, until the terms caught up.

**Cause.** A client accepts no leader of an earlier term and no earlier view, and the cluster id had not changed.

**Fix.** Rule N6: when every voter of a shard has named a leader in an earlier view, at least 3 s after the first such report, all requests of the client fail with `InvalidArgument`, as for a replaced cluster. A leader's reply with an earlier view starts the lookups.

**Rejected.** Resetting the routes and going on: the sessions have seen writes that the copy lacks. A majority of the voters: old disks and lagging replicas can form one without a rollback, and the error is final.

**Cost.** While one voter of each affected shard is down, the error stays `unavailable`. A shard whose view has already passed the known one shows no rollback.

**Tests.** `RollbackTest` in `tests/client/core/routing_test.cc`.
