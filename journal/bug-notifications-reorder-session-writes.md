# Notifications reorder two writes of one session to one key

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/notifications_reorder_session_writes.py` shows it.

**Promise.** A subscription gets its key's committed writes in order (docs/guarantees.md).

**How it showed.** A session sets `item` in a cross-shard transaction, gets the reply, and then sets `equipped` in the same record. Around a leadership transfer or a failover, subscribers get `equipped` first, with no gap. A copy of the record that they maintain then has a state that no read can return. `tandemkv changes` has the same order.

**Cause.** A participant's changes are published with its decision entry (`Executor::execute_decision`, src/shard/executor.cc:193; `ChangePublisher::handle_commit`), but the transaction is acknowledged before that entry exists. Its lock covers only its fields, so a later write to another field of the record runs at once. The decision is overtaken whenever it is delayed: a call that gets `NotLeader` is held behind the later calls (src/client/shard_caller.cc:314). By reading, a client that crashes after its reply leaves a window of one to two `lock_timeout` for the writes of all other clients.

**Designs, from reading.** None is built.

| Design | Verdict |
|---|---|
| The publisher holds back a record's later changes until the decision | Unsound. A write after the prepare can also precede the transaction, through a write of its session that the transaction reads on another shard |
| The client awaits the decision before its session's next write | Orders only that session. Another client can read the transaction's effect on a second shard, and then write |
| Writes wait for the lock only while the record is subscribed | Misses `tandemkv changes`, and the writes between a failover and the return of the subscribers |
| A prepare's mutation conflicts with every mutation of its record, on leaders and witnesses | Exact. Causal writes of a trading player then wait for the trade, as do transactions on different fields of one hot record |

Open.
