# Notifications reorder two writes of one session to one key

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/notifications_reorder_session_writes.py` shows it.

**Promise.** A subscription gets its key's committed writes in order (docs/guarantees.md).

**How it showed.** A session sets `item` in a cross-shard transaction, gets the reply, and then sets `equipped` in the same record. Around a leadership transfer or a failover, subscribers get `equipped` first, with no gap. A copy of the record that they maintain then has a state that no read can return. `tandemkv changes` has the same order.

**Cause.** A participant's changes are published with its decision entry (`Executor::execute_decision`; `ChangePublisher::handle_commit`), but the transaction is acknowledged before that entry exists. Its lock covers only its fields, so a later write to another field of the record runs at once. The decision is overtaken whenever it is delayed: a call that gets `NotLeader` is held behind the later calls. By reading, a client that crashes after its reply leaves a window of one to two `lock_timeout` for the writes of all other clients.

A failover had two more ways. It replayed a write that had been waiting behind the lock. And it replayed the strong writes of two clients to different fields in the order of their ids, even if one had been acknowledged before the other was sent.

**Designs.** The last one was built.

| Design | Verdict |
|---|---|
| The publisher holds back a record's later changes until the decision | Unsound. A write after the prepare can also precede the transaction, through a write of its session that the transaction reads on another shard |
| The client awaits the decision before its session's next write | Orders only that session. Another client can read the transaction's effect on a second shard, and then write |
| Writes wait for the lock only while the record is subscribed | Misses `tandemkv changes`, and the writes between a failover and the return of the subscribers |
| A prepare's mutation conflicts with every mutation of its record, on leaders and witnesses | Exact. Causal writes of a trading player then wait for the trade, as do transactions on different fields of one hot record |

**Fix.** Rules T9 and S6 of docs/protocol.md.

- The logged lock has a prefix read of each mutated record. Releases 0.2.0 and 0.3.0 obey such a lock, also in their replays, so no format changes.
- A witness refuses a second mutation of a record, except a plain write of the same client, whose id gives its order.
- A leader sends no fast reply until all members have feature level 3, since older witnesses accept both writes.

A leader of an earlier release still reorders under the locks that it grants and the fast replies that it sends.

**Rejected while building.**

| Idea | Why not |
|---|---|
| Widen the conflict test everywhere, replays included | Loses data. Under an old leader, a write and a prepare on different fields both complete, and the replay would skip one. A replay therefore tests only the logged footprint, and locks only fields if one voter holds both requests |
| Let the votes carry the order of arrival | With 3 of 5 votes, the majority order can have a cycle |
| Always add the reads to the lock | A footprint must be a valid list of 4,096 operations and 16 MiB. A larger one locks its records whole, so reads of their other fields wait too |

**Cost.** Every write to a record waits while a transaction has locked a mutation of it, causal ones included, and for as long as an outage of another shard keeps that lock. Reads of other fields do not.
Strong writes of different clients to one record share no fast path. A shard has no fast path during an upgrade, nor if a member has been down since its leader started.

One run of 4 s each, with 3 nodes and 4 Python clients on 4 cores of a machine with a load average of 94. No request failed:

| Transactions per second | 0.3.0 | Fixed |
|---|---|---|
| 16 sessions, each on two records of its own | 4,371 | 3,506 |
| 64 sessions, each on its own field of one shared record, and on a record of its own | 8,184 | 8,159 |
| 2,000 sessions, each on its own field of one shared record, with untagged idempotency keys | 14,850 | 16,397 |
| 64 sessions, each on its own field of two shared records | 13,049 | 561 |
| The same on one field | 523 | 371 |
| Median of a causal write to another field, beside the last two rows | 0.9 and 0.5 ms | 3.2 and 4.7 ms |

One hot record becomes the decider and takes no lock. Transactions that share two now run one at a time, whatever their fields.

**Test.** `RecordOrderScenario`. Seven of its twelve cases fail without the fix; the others guard against the rejected ideas.
