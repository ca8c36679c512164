# Notifications reorder two writes of one session to one key

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/notifications_reorder_session_writes.py` shows it.

**Promise.** A subscription gets its key's committed writes in order (docs/guarantees.md).

**How it showed.** A session sets `item` in a cross-shard transaction, gets the reply, and then sets `equipped` in the same record. Around a leadership transfer or a failover, subscribers get `equipped` first, with no gap. A copy of the record that they maintain then has a state that no read can return. `tandemkv changes` has the same order.

**Cause.** A participant's changes are published with its decision entry (`Executor::execute_decision`, src/shard/executor.cc:193; `ChangePublisher::handle_commit`), but the transaction is acknowledged before that entry exists. Its lock covers only its fields, so a later write to another field of the record runs at once. The decision is overtaken whenever it is delayed: a call that gets `NotLeader` is held behind the later calls (src/client/shard_caller.cc:314). By reading, a client that crashes after its reply leaves a window of one to two `lock_timeout` for the writes of all other clients.

Open.
