"""The only intact replica falls behind the retained WAL before the others are damaged.

Steps: those of intact_replica_without_waiting_write_cannot_return.py, with the damage last.
Expected: the record is readable once node 1 has returned. Got: node 1 needs a snapshot for ever.
--control leaves out the 120 MB.
"""

import runpy
import sys

sys.argv += ["--committed", "--late-damage"]
runpy.run_module("intact_replica_behind_damaged_leader_cannot_return")
