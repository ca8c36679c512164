# The gateway lost an acknowledged causal push beside a blocked pop

Found by a model-labelled tester: `gateway_loses_causal_push_beside_blocked_pop.py` and `blocked_pop_refuses_causal_block.py`.

**How it showed.** A worker waited in `BLPOP`. A `CAUSAL RPUSH` to its list was acknowledged by a leader that was cut off, and was gone after the failover. Without a fault, a causal block of several shards was refused.

**Cause.** Only the usual path copied a command into a strong request. A write to the key of a blocked pop took another, and stayed causal.

**Fix.** `submit_guarded_request`, which every write of a command passes, makes the request strong. Such a write now waits for its commit like the others.

**Test.** `test_causal_write_to_key_of_blocked_client_takes_strong_path` in `tests/gateway/test_wait_queue.py`.
