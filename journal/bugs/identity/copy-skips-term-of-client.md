# A running client missed a copy whose election had failed

`test_fails_requests_of_running_client` failed once, on a loaded machine. The client had written in term 2. After the copy of term 1 was put back, the election for term 2 failed, and a leader won term 3.
N6 compared the boot ids of term 2's leaders, and the copy had none.

| Option | Result |
|---|---|
| Run the test on one node, whose elections cannot fail | It would have hidden the gap |
| Take any missing term for a rollback | Wrong: a leader whose entries never commit leaves no trace either, nor does one below cluster version 4 |
| Compare only terms whose `TermLeader` entry a replica has reported as committed | **Chosen.** Committed lists are prefixes of one sequence, so it has no false alarm |

**Limit.** A client that learnt of its term before that entry committed, and has had no lookup since, still misses this case. A lookup per term would close it, but adds one from every client to each failover.
The procedure for a copy restarts the clients. Cursors and subscriptions have anchors (L3), and are not affected.

**Test.** `ClientReportsRollbackIfLogOmitsItsTerm`, and the mutation `N6_ignore_omitted_term`.
