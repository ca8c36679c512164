# A shard with a waiting write fills the table of clients

Found by a model's reading of the code. `tests/reproductions/waiting_write_fills_client_table.py` shows it.

**How it shows.** While a write waits for a readable copy (D7), enough client ids fill the memory for stored outcomes. The node then refuses the writes of new clients as `overloaded`.
All shards of a node share that memory. A client takes about 200 bytes, twice on the leader, of a thirty-second of `memory_bytes` plus a quarter of `cache_bytes`.

**Cause.** Such a leader expires no client. An expiry raises the floor above the id of the waiting write, and the next replay would then skip that write (R7, F2).

**Open.** An expiry that spares one id needs another entry, which earlier releases could not apply. Nothing is lost, and clients expire again once the write has been replayed.
