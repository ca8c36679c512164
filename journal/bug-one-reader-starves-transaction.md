# One reader starves a transaction on two shards

Found by a model-labelled tester. `tests/reproductions/one_reader_starves_transaction.py` shows it. Release 0.3.0 has it too.

**How it showed.** One client wrote two records in a loop, and one connection read them with `MGET`. Of 24 such writers, 4 to 10 completed 10 to 30 transactions in 7 s beside 600 to 1,300 reads, and had timeouts with `conflict`.

**Cause, from reading.** If the writer has had conflicts only on the lower shard, `TransactionPlanner::choose_decider` makes that the decider. Each attempt then locks the higher record first. The reader locks the lower one and queues for the higher, so the decider meets its lock, and every fourth retry waits in a deadlock. `may_have_deadlocked` restores the order only after an attempt with a queued part, and the writer's higher part never has a conflict.

Open.
