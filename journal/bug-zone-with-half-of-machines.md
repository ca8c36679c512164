# The loss of a zone with half of the machines stops all keyed writes

**Found by** a model-labelled tester, on real processes.

**Symptom.** For four machines in the zones a, a, b and c, `configure` printed that a zone costs a shard at most 1 of 3 replicas. Without zone a, plain writes succeeded and every keyed write was unavailable.

**Cause.** The clock quorum is a majority of the machines, and `configure` and `status` judge a layout only by its replicas.

**Open.** `tests/reproductions/zone_with_half_of_machines_stops_keyed_writes.py` shows it.
