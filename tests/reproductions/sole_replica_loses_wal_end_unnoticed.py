"""With replica_count = 1, an old disk or a lost WAL end goes unnoticed after a reboot.

Steps, with 1 node and default settings:
1. Write coins=1, and then 3 MB and coins=100, all strongly. Stop the node cleanly with SIGTERM.
2. Apply one fault, and clear the runtime directory, as a reboot does: last_blocks: zero the WAL
from the block that holds coins=100 on. last_segments: delete the WAL segment that holds it, and all
later ones. old_disk: put back a copy of the directory from before coins=100.
3. Start the node. A new client, and the session that wrote coins=100, read it strongly.

Expected: 100, a refusal to start, or an error. Got: 1 in all three cases.
--control applies no fault, and vouches for the disk.
"""

import os
import shutil
import signal
import sys

from report_support import Client, Request, TandemKVError, report_result, try_request, wait_until
from storage_support import StorageCluster

NEW_VALUE = b"100:" + os.urandom(16).hex().encode()


def run_case(fault):
    with StorageCluster(1, 1) as cluster:
        cluster.start_cluster()
        data_directory = cluster.get_data_directory(1)
        client = Client(cluster.config)
        session = client.open_session()
        session.execute_request(Request().set_field("player", "coins", 1))
        cluster.stop_nodes(1, signal_number=signal.SIGTERM)
        shutil.copytree(data_directory, cluster.directory / "copy")
        cluster.start_nodes(1)
        cluster.require_health()
        cluster.write_accounts(100)
        session.execute_request(Request().set_field("player", "coins", NEW_VALUE))
        cluster.stop_nodes(1, signal_number=signal.SIGTERM)
        segments = sorted((data_directory / "wal").glob("*.wal"))
        last_segment = [path for path in segments if NEW_VALUE in path.read_bytes()][-1]
        if fault == "last_blocks":
            contents = last_segment.read_bytes()
            last_segment.write_bytes(
                contents[:contents.index(NEW_VALUE) // 4096 * 4096].ljust(len(contents), b"\0")
            )
        elif fault == "last_segments":
            assert last_segment != segments[0], "the WAL has one segment in use"
            for path in segments[segments.index(last_segment):]:
                path.unlink()
        elif fault == "old_disk":
            shutil.rmtree(data_directory)
            shutil.copytree(cluster.directory / "copy", data_directory)
        cluster.clear_runtime_directory(1)
        cluster.start_nodes(1)
        if fault == "none":
            cluster.vouch_for_disks()
        wait_until(lambda: cluster.nodes[1].poll() is not None or cluster.is_healthy(), 10)
        outcomes = [
            try_request(Client(cluster.config), Request(timeout=3).get_field("player", "coins"))
        ]
        try:
            outcomes.append(
                session.execute_request(Request(timeout=3).get_field("player", "coins"))
                .results[0]
                .value
            )
        except TandemKVError as error:
            outcomes.append(error)
        print(
            f"{fault}: a new client read {outcomes[0]!r}, and the writing session {outcomes[1]!r}"
        )
        assert fault != "none" or outcomes == [NEW_VALUE] * 2
        return all(
            outcome == NEW_VALUE or isinstance(outcome, TandemKVError) for outcome in outcomes
        )


faults = ["none"] if "--control" in sys.argv else ["last_blocks", "last_segments", "old_disk"]
unnoticed_faults = [fault for fault in faults if not run_case(fault)]
report_result(
    not unnoticed_faults, f"faults that lost an acknowledged write silently: {unnoticed_faults}"
)
