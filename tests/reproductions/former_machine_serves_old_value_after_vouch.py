"""A node that returns to its former machine serves old values after a truthful `shard vouch`.

Promise: a minority of old disks loses no strong write, and strong reads are linearizable.
Steps: three nodes. Write coins=100 and kill node 3. Move node 1 to another machine, and vouch for
its current disk. Write coins=150. Kill all nodes. Start node 1 on its former machine, which has not
rebooted, and node 3. Read.
Expected: the vouch is refused until the former machine has been reset, which the script then does.
The reads are refused, or return 150. Got: the vouch is accepted, and they return 100.
--control lets node 3 catch up before the write of 150.
"""

import runpy
import sys

sys.argv.append("--vouch")
runpy.run_module("former_machine_and_lagging_replica_serve_old_value")
