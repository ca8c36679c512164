"""`tandemkv changes` prints one of the versions of a record whose replicas are known to differ.

Promise (docs/guarantees.md, Limits): a leader answers from silently changed data only until a scrub
has found it. docs/changes.md: the history has the committed writes.

Steps, with 3 nodes and 1 shard:
1. Write a balance, of which node 1 changes one digit, as a memory error would. Let node 1 lead.
2. Empty node 3, so that it gets a copy of node 1, and wait until `status` shows the conflict.
3. Print the history of the record, and that of all records.

Expected: neither has the changed value. Got: both have it, and the exit status is 0.
--control lets node 2 lead, and empties no node.
"""

import shutil
import sys

from conflict_support import BALANCE, ConflictCluster
from report_support import report_result, wait_until

with ConflictCluster(3, 1) as cluster:
    cluster.start_cluster()
    cluster.write_balance()
    if "--control" not in sys.argv:
        cluster.transfer_leadership(1)
        cluster.stop_nodes(3)
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.start_nodes(3)
        assert wait_until(cluster.has_conflict, 60)
    results = [cluster.run_command("changes", *options, "--since", "1h")
               for options in (["--key", "player"], [])]
    report_result(
        all("9" + str(BALANCE)[1:] not in result.stdout and
            (result.returncode != 0 or str(BALANCE) in result.stdout) for result in results),
        repr([(result.returncode, result.stdout, result.stderr) for result in results]))
