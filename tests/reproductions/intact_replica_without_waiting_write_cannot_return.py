"""A damaged leader that has no write to replay outruns the only intact replica.

Steps: those of intact_replica_behind_damaged_leader_cannot_return.py, with a committed increment.
Expected: the record is readable once node 1 has returned. Got: node 1 needs a snapshot for ever.
--control leaves out the 120 MB.
"""

import runpy
import sys

sys.argv.append("--committed")
runpy.run_module("intact_replica_behind_damaged_leader_cannot_return")
