# A shard with a waiting write fills the table of clients

Found by a model's reading of the code.

**How it shows.** While a write waits for a readable copy (D7), enough client ids fill the memory for stored outcomes. The node then refuses the writes of new clients as `overloaded`.
All shards of a node share that memory. A client takes about 200 bytes, twice on the leader, of a thirty-second of `memory_bytes` plus a quarter of `cache_bytes`.

**Cause.** Such a leader expires no client. An expiry raises the floor above the id of the waiting write, and the next replay would then skip that write (R7, F2).

**Fix.** The write is now [a log entry](../../storage/replicated-damage.md#an-unreplayable-write-is-a-log-entry), whose replay ignores watermarks and expiries. So clients expire as usual.

**A client that awaits the outcome can expire meanwhile.** At first it then got `indeterminate`, although the replay had just computed its answer.
A completion cannot hold that answer, since it would bring the client back without its watermark. The replay now stores a kept result without participants, which a lookup already prefers to an expiry.
The leader discards it after four to eight `lock_timeout`, like any other. A waiting client repeats its request sooner than that. One that is cut off for that whole time still gets `indeterminate`, as R7 allows.

**Tests.** `UnreplayedRequestScenario.ExpiresClientsAndRevivesNone` and `GivesOutcomeToClientThatHasExpiredMeanwhile`.
