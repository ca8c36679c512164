"""The only node of a cluster expires its records early if its clock stays ahead after a reboot.

Steps: write a record with a time to live of 1 hour. Stop the node, clear its runtime directory, set
its wall clock a day ahead, and start it. Read. Correct the clock, and read again.
Expected: the first read finds the record or fails, and the second finds it.
Got in version 0.3.1: the record does not exist.
--control: the wall clock stays correct.
"""

from report_support import DAY_SECONDS
from time_support import check_record_survives_reboot

check_record_survives_reboot(ttl_seconds=3600, clock_offset_seconds=DAY_SECONDS)
