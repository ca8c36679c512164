# Producers starve BLPOP on a list that is never empty

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/producers_starve_blocking_pop.py` shows it.

**Promise.** Lists and blocking pops are the same as in Redis (docs/redis-migration.md).

**How it showed.** In 12 s beside 50 connections that push, two connections popped 45 elements with `BLPOP`, and 3,517 with `LPOP`. Beside 8, they popped 598 and 7,610.

**Cause.** `pop_item` (src/gateway/blocking_commands.cc:29) previews the pop and commits only if the version of the record is unchanged, so every push in between repeats it. A pop from one key could be a single conditional request. `LMOVE` and `SPOP` are built in the same way.

Open.
