# The example server charged an order twice, and its login lock ended early

Found by a model-labelled tester of the documentation and one of the clients.

**Symptom.** A repeated `order` applied again after one hour. A second server took over a player after 44 idle seconds instead of 60. By reading, a lost causal write whose restoration timed out was dropped, and later ones applied.

**Cause.** Orders had the lifetime of the keys for internal retries. A renewal is skipped for 20 s, but lasted only 60 s. A causal write cannot be repeated after `Indeterminate`.

**Fix.** An order's key never expires, the lock lasts 80 s, and lost writes are restored as strong writes with idempotency keys.

**Cost.** One record per order is kept.

**Tests.** `test_login_lock_and_order_key_last_as_documented` and `test_restored_write_is_repeated_after_its_timeout` in `tests/examples/test_game_server.py`.
