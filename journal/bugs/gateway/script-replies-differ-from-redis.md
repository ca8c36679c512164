# Lua's pcall and some replies of scripts differ from Redis

Found by a model-labelled tester. In its script, `pcall(redis.call, ...)` returns a table where Redis 7.0 returns a string, so a script fails or takes another branch. `big_number` and `verbatim_string` become empty arrays, and `false` after `redis.setresp(3)` becomes null. `load`, `redis.REDIS_VERSION` and the `redis.REPL_` constants are missing too.

**Cause.** `call_command` (src/gateway/script_worker.cc) raises the error table, and the prelude lacks Redis's replacement of `pcall`, which returns its `err`. `write_table` and `pop_lua_value` (src/gateway/lua_values.cc) lack the other cases.

**Fix.** The prelude replaces `pcall` as Redis does, and defines the missing constants. Booleans, big numbers and verbatim strings get the values that Redis sends in RESP2.

**Rejected.** Their RESP3 types. Replies are stored for repeats, and an earlier gateway could not parse them. `load` stays absent, since it would accept bytecode.

**Cost.** A script that read `.err` from the result of `pcall(redis.call, ...)` must use the string itself, as on Redis.

**Test.** `test_script_reply_equals_that_of_redis`.
