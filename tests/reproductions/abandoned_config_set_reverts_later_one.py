"""An abandoned attempt of a completed `config set` runs again later, and reverts a newer `config
set`.

Promise: `config set` returns once the nodes use its values, causal writes to strong_only_fields are
refused.
Steps: five nodes, of which node 1 is paused. Run `config set strong_only_fields=["gems"]`, and
pause node 5 while the command waits for node 1. The command's attempt at node 5 times out, and it
succeeds through node 4. Run `config set strong_only_fields=["gems","coins"]`, which succeeds.
Resume both nodes.
Expected: the setting stays ["gems","coins"], and a causal write to coins is refused.
Got: node 5 executes the request of the closed connection. The setting is ["gems"], and the causal
write succeeds.
--control pauses node 5 before the first command, so that it receives no attempt.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from membership_support import IS_CONTROL, MembershipCluster
from report_support import report_result

with MembershipCluster(shard_count=5) as cluster, ThreadPoolExecutor(1) as pool:
    cluster.start_cluster()
    cluster.nodes[1].send_signal(signal.SIGSTOP)
    if IS_CONTROL:
        cluster.nodes[5].send_signal(signal.SIGSTOP)
    time.sleep(2)
    first_command = pool.submit(
        cluster.require_command, "config", "set", 'strong_only_fields=["gems"]'
    )
    time.sleep(0.5)
    cluster.nodes[5].send_signal(signal.SIGSTOP)
    first_command.result()
    cluster.require_command("config", "set", 'strong_only_fields=["gems","coins"]')
    expected_value = cluster.require_command("config", "get", "strong_only_fields")
    assert "coins" in expected_value, expected_value
    for node_id in (1, 5):
        cluster.nodes[node_id].send_signal(signal.SIGCONT)
    time.sleep(6)
    value = cluster.require_command("config", "get", "strong_only_fields")
    causal_write = cluster.run_command("set", "wallet:1", "coins", 5, "--consistency", "causal")
    report_result(
        value == expected_value and causal_write.returncode != 0,
        (
            f"the last `config set` stored {expected_value}; 6 s after the nodes resumed it is"
            f" {value}, and a causal write to coins exits with {causal_write.returncode}"
        ),
    )
