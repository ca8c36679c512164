"""A `config set` that was interrupted takes effect after a later one has confirmed the old value.

Promise: `config set` returns once the nodes use its values.
Steps: five nodes with strong_only_fields=["coins"]; node 1 is paused. Run `config set
strong_only_fields=[]`, pause its contact node 5 while the command waits for node 1, and interrupt
the command. To be sure, the operator runs `config set strong_only_fields=["coins"]`, which
succeeds. Resume both nodes.
Expected: the setting stays ["coins"].
Got: it becomes []. The second command changed nothing, so it wrote nothing: the map version is the
same before and after it, and a fence on that version alone would admit the first command.
--control pauses node 5 before the first command, so that it receives no attempt, and lets that
command finish.
"""

import signal
import time

from report_support import report_result
from review_support import IS_CONTROL, ReviewCluster

with ReviewCluster(5, 5) as cluster:
    cluster.start_cluster()
    cluster.require_command("config", "set", 'strong_only_fields=["coins"]')
    for node_id in (1, 5) if IS_CONTROL else (1,):
        cluster.nodes[node_id].send_signal(signal.SIGSTOP)
    time.sleep(2)
    first_command = cluster.spawn_process("first", "config", "set", "strong_only_fields=[]")
    time.sleep(0.5)
    cluster.nodes[5].send_signal(signal.SIGSTOP)
    time.sleep(6 if IS_CONTROL else 3)
    first_command.send_signal(signal.SIGINT)
    first_command.wait()
    cluster.require_command("config", "set", 'strong_only_fields=["coins"]')
    for node_id in (1, 5):
        cluster.nodes[node_id].send_signal(signal.SIGCONT)
    time.sleep(6)
    value = cluster.require_command("config", "get", "strong_only_fields")
    causal_write = cluster.run_command("set", "wallet:1", "coins", 5, "--consistency", "causal")
    report_result(
        "coins" in value and causal_write.returncode != 0,
        (
            f"strong_only_fields is {value}, and a causal write to coins exits with"
            f" {causal_write.returncode}"
        ),
    )
