# A successor with a cold cache wins shards, and refuses requests

**Open.** Found by a model-labelled check of release 0.2.0. The [rule for leaders](../../network/leader-placement.md) added warming, which left this case.

**How it shows.** Three nodes served 3,000 reads a second. One was restarted, its disk reads then took 50 ms, and another node was killed.
In two runs, 8,285 and 11,523 requests got `overloaded` with the reason `load_queue`. Without the restart none failed. With reads of 10 ms, two of three runs failed, with 134 and 614.

**Cause.** The order of succession (H7) does not know how much of a shard a replica has cached, and a successor warms its cache only gradually after a restart.

**Not fixed.** A cold successor could stand back, but on a node with much data the other followers defer their effects (A1), so they are at least as cold.
Waiting for the warming would turn refusals of some requests into an outage of the shard. A fix needs more warm replicas, or elections that compare caches. Neither was built.

**Test.** `tests/reproductions/cold_successor_refuses_requests.py`, which is expected to fail.
