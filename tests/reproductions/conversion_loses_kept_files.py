"""The conversion deletes the files of a damaged store without syncing the links that keep them.

Promise: if a shard is unreadable, "the old files stay in store.corrupt-N". Needs RELEASE_DIRECTORY,
a built 0.1.0.
Steps: three nodes of 0.1.0 store 60 records and stop. One block of node 1's largest .sst file is
damaged. The nodes start with the new release and become healthy, and then lose power, which
discards unsynced directory entries.
--control: the script syncs both directories before the power loss.
Expected: every .sst file of node 1 is in store.corrupt-1.
Got: store.corrupt-1 is missing, while the deletions in store/ are durable.
"""

import os
import subprocess

from power_support import IS_CONTROL, PowerCluster, count_lost_records, create_release_data
from report_support import report_result

with PowerCluster(3, 2, checkpoint_interval="2s") as cluster:
    values = create_release_data(cluster, 60)
    data_directory = cluster.get_data_directory(1)
    old_files = sorted(
        (data_directory / "store").glob("*.sst"), key=lambda path: path.stat().st_size
    )
    with open(old_files[-1], "r+b") as file:
        file.seek(old_files[-1].stat().st_size // 2)
        file.write(os.urandom(64))
    cluster.start_nodes(*cluster.founder_ids)
    cluster.require_health()
    assert any(data_directory.glob("store.corrupt-*/*.sst")), cluster.read_log(1)
    assert count_lost_records(cluster, values) == 0
    if IS_CONTROL:
        cluster.kill_between_calls()
        subprocess.run(
            ["sync", data_directory / "store.corrupt-1", data_directory],
            check=True,
            env=cluster.make_environment("command"),
        )
    print("discarded by the power loss:", cluster.lose_power())
    missing_names = [
        path.name for path in old_files if not any(data_directory.glob(f"store*/{path.name}"))
    ]
    report_result(
        not missing_names,
        f"{len(missing_names)} of {len(old_files)} old tables are in no directory",
    )
