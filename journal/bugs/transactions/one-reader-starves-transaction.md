# One reader starves a transaction on two shards

Found by a model-labelled tester. `tests/reproductions/one_reader_starves_transaction.py` shows it. Release 0.3.0 has it too.

**How it showed.** One client wrote two records in a loop, and one connection read them with `MGET`. Of 24 such writers, 4 to 10 completed 10 to 30 transactions in 7 s beside 600 to 1,300 reads, and had timeouts with `conflict`.

**Cause, from reading.** If the writer has had conflicts only on the lower shard, `TransactionPlanner::choose_decider` makes that the decider. Each attempt then locks the higher record first. The reader locks the lower one and queues for the higher, so the decider meets its lock, and every fourth retry waits in a deadlock. `may_have_deadlocked` restores the order only after an attempt with a queued part, and the writer's higher part never has a conflict.

**Fix.** From its fifth retry, when a short wait has failed too, a transaction makes its highest shard the decider, whatever its conflicts were. All of its waits then follow the order of the shards.

A decider that the application names has [a rule of its own](reads-starve-transaction-with-named-decider.md).

**Cost.** Such a retry locks a contended record that it would have left unlocked as the decider.

**Test.** `ReadersScenario.StarveNoWriterWhoseDeciderIsTheLowerShard`, which fails under the mutation `T7_keep_lower_decider`.

[Start times](../../protocol/lock-order.md) have since replaced the schedule of retries, the lock intents and the leases of the client.
