# The gateway misreads a command, or answers from the wrong source

Found by model-labelled testers in 0.3.3. Only the chosen fixes were built, so the rejected ones have no numbers.

## `APPLY ID key SET lock me NX` succeeds for every caller

It parsed as the operation `SET key field value`, and the error for a plain `SET` led there. Four operations have a Redis command's name.
`GET` and `APPEND` differ in their arity, so they already failed. `SET lock me NX GET EX 10` even parsed as two operations. `PEXPIRE` has the same effect, but replied `[OK]` for a lock that had expired.

**Fix.** A request that has the syntax of one Redis `SET` is refused, and the errors name the block that works. At first its time had to be valid too, so `SET lock me NX GET EX 0` still ran as two operations. A lone keyed `PEXPIRE` replies 0 for an absent key.

**Rejected.** Reading it as Redis does: a program that sets the field `country` to `XX` would then replace its player's record with a string, and so would a forgotten value.

**Cost.** A lone keyed `SET` of a value such as `NX` needs `HSET`. **Test.** `tests/gateway/test_shared_names.py`, also for the next one.

## A native set looks absent

`write_value` ignored the members of a result. It now gives their count, as `HGETALL` does. `HINCRBYFLOAT` had replaced such a set, and would have taken the count for its value, so it now accepts only bytes.
`HGET` still reads the whole set, since a further operation would change the fingerprints of keyed blocks. For the same reason, a native list without elements is still null. `HINCRBYFLOAT` replaced such a list, and with it its sequence numbers, so after a null it now writes with `HSETNX`.

## `TIME` is each gateway's clock

A token bucket on two gateways that differed by 1 s allowed 1,000 of 1,000 requests. It now allows 59, at a limit of 60.

**Fix.** The preview of a time to live shows the cluster time, also on nodes of 0.3.3, so there is no new operation. An attempt reads it once, and extrapolates with the monotonic clock.
That sample has milliseconds, but sliding windows use the time as a unique member. So each gateway's results increase, the sample is read with the version of the script's first key, and a commit waits until 1 ms after the last `TIME`.

**Rejected.** A cached offset per gateway: a suspension of its machine would make it wrong, and two gateways would not agree on the order of two scripts. One fixed shard: its outage would stop every such script.

**Cost.** One more round trip. The only other use of the wall clock is the limit on a session token's epoch, which tolerates 17 years. **Test.** `tests/gateway/test_wrong_clock.py`.

## Lexical ranges with different scores

A node seeks names behind the lowest score, so `ZREMRANGEBYLEX z [c +` removed `b` from `1 a 2 b 3 c 4 d`.

**Fix.** These commands are procedures that first read both ends. With different scores they filter the whole set, up to 4,000 members. A read still takes one round trip, a count two, and a removal three.

**Rejected.** A refusal by the node: a new leader could then fail the replay of a write that an old one had acknowledged, and the native rule is documented. **Test.** `tests/gateway/test_sorted_sets.py`.

## A script reads a state that never existed

A call tests only the versions of its own records, and a failure at a limit skipped the commit's test. So such a script could loop until its time limit, run out of memory, or be refused for a write that it should not have made.

**Fix.** Every failure of an attempt first validates its reads. So does a script that still runs after 50 ms, and again whenever that time has doubled.

**Rejected.** Validating all earlier reads at each call: a second round trip for each record of another shard, and quadratic work. **Test.** `tests/gateway/test_script_consistency.py`.

## Small differences from Redis

`math.random` now uses rand48, `redis.status_reply` checks its argument, `CONFIG GET` takes patterns, and scores and their bounds are parsed by `strtod`. `test_differential.py` compares each with redis-server. Lua's library tables stay writable, since each script has its own.
