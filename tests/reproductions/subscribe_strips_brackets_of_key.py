"""`tandemkv subscribe` follows another record if the key is enclosed in square brackets.

Promise (docs/changes.md): the command prints the committed changes of the given keys. A key is any
1 to 1,024 bytes.
Steps: run `subscribe --count 1 -- [clan]`. Write to "[clan]", and then to "clan".
Expected: it prints the write to "[clan]".
Got: it prints the write to "clan".
--control uses the key "(clan)".
"""

import json
import subprocess

from membership_support import IS_CONTROL, MembershipCluster
from report_support import BINARY, report_result, wait_until

key = "(clan)" if IS_CONTROL else "[clan]"
with MembershipCluster(1, shard_count=1) as cluster:
    cluster.start_cluster()
    with open(cluster.directory / "log-subscribe", "w") as output:
        command = subprocess.Popen(
            [BINARY, "subscribe", "--config", cluster.config, "--count", "1", "--", key],
            stdout=output)
    cluster.child_processes.append(command)
    assert wait_until(lambda: "subscribed" in cluster.read_log("subscribe"), 20)
    for written_key in (key, "clan"):
        cluster.require_command("set", written_key, "motto", "hello")
    assert command.wait(20) == 0
    change = json.loads(cluster.read_log("subscribe").splitlines()[-1])
    report_result(change["key"] == key, f"the subscription to {key!r} printed {change}")
