"""The only node of a cluster expires records early if its clock is minutes ahead after a reboot.

Steps: write a record with a time to live of 7 minutes. Stop the node, clear its runtime directory,
set its wall clock 7 minutes ahead, and start it. Read. Correct and confirm the clock, and read.
Expected: the first read finds the record or fails, and the second finds it.
Got in version 0.3.3: the record does not exist.
--control: the wall clock stays correct.
"""

from time_support import check_record_survives_reboot

check_record_survives_reboot(ttl_seconds=420, clock_offset_seconds=420)
