# Lua's pcall and some replies of scripts differ from Redis

Found by a model-labelled tester. In `tests/reproductions/script_replies_differ_from_redis.py`, `pcall(redis.call, ...)` returns a table where Redis 7.0 returns a string, so a script fails or takes another branch. `big_number` and `verbatim_string` become empty arrays, and `false` after `redis.setresp(3)` becomes null. `load`, `redis.REDIS_VERSION` and the `redis.REPL_` constants are missing too.

**Cause.** `call_command` (src/gateway/script_worker.cc) raises the error table, and the prelude lacks Redis's replacement of `pcall`, which returns its `err`. `write_table` and `pop_lua_value` (src/gateway/lua_values.cc) lack the other cases.

Open.
