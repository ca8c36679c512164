"""One divergent replica and an empty one make a record unavailable until `shard rebuild`.

Promise: a shard serves while only a minority of its replicas is faulty.
Steps: those of divergent_replica_and_snapshot_stop_shard.py, without the operator.
Expected: both reads succeed within 30 s. Got: the shard refuses the record that differs.
--control leaves out the changed byte.
"""

import runpy
import sys

sys.argv.append("--without-operator")
runpy.run_module("divergent_replica_and_snapshot_stop_shard")
