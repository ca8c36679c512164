# A token or a running client missed an earlier copy of the cluster

Known as the limit of [an earlier fix](copy-skips-term-of-client.md), and shown by a model-labelled tester's `token_from_before_copy_reads_older_state.py` and `running_client_misses_earlier_copy.py`. A session read older state without an error.

**Cause.** A token had only the cluster id and an epoch, which the copy accepts. A client took a term as committed only from a lookup, and one whose requests succeed sends none.

**Fix.** The first reply of a serving leader proves its term (N6). A token names the last such term and its leader's boot id. One shard suffices, since a copy is of a stopped cluster, after which every shard has a new term.
An imported session waits until any replica lists that leader. A fence would have given an exact answer, but makes all of the shard's writes in flight repeat.

**Cost.** An import can need one lookup, and a reachable replica of that shard. Clients of 0.4.0 refuse the longer tokens, which begin at cluster version 5.

**Limit.** A copy that has not reached the term gives `Unavailable` at the timeout. A replica lists eight leaders, so an older token is accepted unchecked, as is one of 0.4.0.

**Tests.** `ElectionRuleScenario.SessionFailsUnlessClusterHasTermOfItsToken` and `ClientReportsRollbackIfLogOmitsTermOfItsReplies`.
