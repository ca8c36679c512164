"""An interrupted `cluster create` cannot be repeated if it replaces an earlier cluster.

Promise (docs/operations.md, Creating a cluster): the command is safe to repeat and to interrupt.

Steps: create a cluster, stop its nodes, and start them with empty directories on slow disks.
Run `cluster create`, and interrupt it once the first node has joined. Repeat the command.

Expected: the repeat succeeds, and a client of the file can write.
Got: it fails at every attempt, since the file has the earlier cluster_id. So do all clients.
--control: the interrupted command creates the first cluster of the file.
"""

import shutil
import signal

from report_support import report_result, wait_until
from time_support import IS_CONTROL, ClockCluster

with ClockCluster(3, 3, 4, memory_bytes="512MiB") as cluster:
    if not IS_CONTROL:
        cluster.start_cluster()
        cluster.stop_nodes(1, 2, 3)
        for node_id in (1, 2, 3):
            shutil.rmtree(cluster.get_data_directory(node_id))
            (cluster.directory / f"log-{node_id}").unlink()
    cluster.start_nodes(1, 2, 3)
    assert wait_until(lambda: all("listens" in cluster.read_log(node) for node in (1, 2, 3)), 30)
    for node_id in (2, 3):
        cluster.set_faults(node_id, write_delay_us=2_000_000)
    command = cluster.spawn_process("create", "cluster", "create")
    assert wait_until(lambda: "now belongs" in cluster.read_log(1), 30)
    command.send_signal(signal.SIGINT)
    assert command.wait() != 0, "the command has finished before the signal"
    for node_id in (2, 3):
        cluster.set_faults(node_id)
    repeat = cluster.run_command("cluster", "create", "--wait-seconds=30")
    write = cluster.run_command("set", "player", "name", "a", "--timeout-ms=20000")
    report_result(repeat.returncode == write.returncode == 0,
                  f"repeat: {repeat.stdout}{repeat.stderr}write: {write.stderr or 'ok'}")
