"""The conversion from release 0.1.0 needs more than the documented disk space, and the node does
not start.

Promise: nodes of 0.2.0 start on the directories of 0.1.0 and serve all data, given twice the
store's size on disk.
Steps, in a private mount namespace: store 100,000 JSON inventories of 2.5 KB with release 0.1.0
(RELEASE_DIRECTORY). Stop the node. Resize its file system so that the free space is twice the size
of store/, which is more than the documentation asks for. Start 0.2.0.
Expected: the node converts the store, serves the records and accepts a write.
Got: the node exits with "the conversion needs as much free space as the store has". RocksDB
compressed the store with LZ4, and the conversion writes it uncompressed.
--control: the free space is 12 times the size of store/.
"""

import signal
import subprocess
import sys
import time

from backup_support import run_with_old_client, select_release
from report_support import FaultCluster, enter_network_namespace, report_result, wait_until

enter_network_namespace()
is_control = "--control" in sys.argv
RECORD_COUNT = 100000
LOADER_SOURCE = f"""
import json, random, sys
from tandemkv import Client, Request
inventories = [json.dumps([dict(slot=slot, item="empty" if random.random() < 0.8 else "sword",
                                count=random.randrange(3), enchantments=[])
                           for slot in range(40)]) for _ in range(5000)]
with Client(sys.argv[1], default_timeout=30) as client:
    session = client.open_session()
    for first_index in range(0, {RECORD_COUNT}, 200):
        request = Request()
        for index in range(first_index, first_index + 200):
            request.set_field(f"player:{{index}}", "inventory", random.choice(inventories))
        session.execute_request(request)
"""


def get_used_bytes(directory):
    return sum(path.stat().st_blocks * 512 for path in directory.rglob("*"))


with FaultCluster(node_count=1, shard_count=16, checkpoint_interval="1s") as cluster:
    data_directory = cluster.get_data_directory(1)
    data_directory.mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=2g,mode=700", "tmpfs", data_directory], check=True
    )
    try:
        select_release(is_old=True)
        cluster.start_nodes(1)
        cluster.require_health()
        run_with_old_client(LOADER_SOURCE, cluster.config)
        time.sleep(6)  # Checkpoints and compactions finish.
        cluster.stop_nodes(1, signal_number=signal.SIGTERM)
        store_bytes = get_used_bytes(data_directory / "store")
        free_bytes = (12 if is_control else 2) * store_bytes
        subprocess.run(
            [
                "mount",
                "-o",
                f"remount,size={get_used_bytes(data_directory) + free_bytes}",
                data_directory,
            ],
            check=True,
        )
        select_release(is_old=False)
        cluster.start_nodes(1)
        wait_until(lambda: cluster.nodes[1].poll() is not None or cluster.is_healthy(), 40)
        read = cluster.run_command("get-size", f"player:{RECORD_COUNT - 1}", "inventory")
        write = cluster.run_command("set", "player:1", "name", "Ada")
        report_result(
            read.returncode == 0 and write.returncode == 0,
            (
                f"store {store_bytes >> 20} MiB, free {free_bytes >> 20} MiB; node exit status "
                f"{cluster.nodes[1].poll()}; write: {write.stderr.strip()[:200] or 'ok'}; "
                f"last log line: {cluster.read_log(1).strip().splitlines()[-1]}"
            ),
        )
    finally:
        subprocess.run(["umount", "--lazy", data_directory])
