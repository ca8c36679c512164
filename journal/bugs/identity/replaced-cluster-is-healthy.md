# A gateway whose cluster was replaced reports itself as healthy

Found by a model-labelled tester of operations, from reading.

**How it showed.** After the cluster was deleted and created again, every command of a running gateway failed, and its `/health` answered 200.

**Cause.** The page tested only the shutdown and the certificate.

**Fix.** It answers 503 with the cause, once a request has found the replacement or a rollback of the cluster's files.

**Test.** `test_running_clients_and_old_tokens_get_the_cause` in `tests/identity/test_other_cluster.py`.
