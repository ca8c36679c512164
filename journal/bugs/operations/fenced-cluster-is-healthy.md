# A fenced cluster is reported as healthy

Found in a model-labelled run of the procedures. `fenced_cluster_is_reported_healthy` shows it.

**How it showed.** `status --check` passed while the cluster refused every client, and `delete-prefix` waited without a message.

**Cause.** No report had the role, and the tools repeat `unavailable` until a long timeout.

**Fix.** Leaders report the fence. `status` prints `FENCED`, and `is_healthy` is false. The tools that use a client first send one read, and fail if it gets `not_primary`.
A standby stays healthy, and so does `/health`, since a supervisor's restart would not end a fence.

**Cost.** One read per command, which waits up to 1 s if its shard is unavailable.

**Test.** `test_status_and_tools_name_a_fence`.
