"""While one shard has no leader, no write of any other shard becomes restorable.

Promise: a disaster loses about 2 s. docs/archive.md says only that such a time has no cut.
Trigger: five nodes with three replicas. Two nodes die, so some shards lose their majority. The
others acknowledge strong writes for 10 s, beside a running archiver. 6 s later all nodes are lost.
Cause: a cut needs a marker of every shard, and restore, export and promote read only whole cuts.
The script also tries --allow-incomplete, the option of the design, if the command has it.
--control kills one node, so every shard keeps its majority.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from known_support import IS_CONTROL, SmallCluster, is_error, try_execute
from report_support import Client, Request, report_result, wait_until
from standby_support import parse_records


def get_archive_bytes():
    return sum(path.stat().st_size for path in archive_directory.rglob("*") if path.is_file())


with SmallCluster(5, replica_count=3, shard_count=10) as cluster:
    cluster.start_cluster()
    archive_directory = cluster.directory / "archive"
    archive_directory.mkdir()
    url = f"file://{archive_directory}"
    archiver = cluster.spawn_process("archiver", "archive", "run", url)
    assert wait_until(lambda: "(cut:" in cluster.run_command("archive", "status", url).stdout, 40)
    voter_sets = [set(shard["voters"]) for shard in cluster.get_status()["shards"]]
    node_pairs = [{first, second} for first in range(1, 6) for second in range(1, first)]
    dead_ids = min(
        (pair for pair in node_pairs if any(pair <= voters for voters in voter_sets)),
        key=lambda pair: sum(pair <= voters for voters in voter_sets),
    )
    cluster.stop_nodes(*sorted(dead_ids)[: 1 if IS_CONTROL else 2])
    time.sleep(4)
    print(
        "shards without a leader:",
        [shard["shard"] for shard in cluster.get_status()["shards"] if not shard["leader"]],
    )
    initial_bytes = get_archive_bytes()
    with Client(cluster.config, default_timeout=1) as client, ThreadPoolExecutor(30) as pool:
        acknowledged_keys = []
        for round_index in range(10):
            end_time = time.monotonic() + 1
            keys = [f"order:{round_index}:{index}" for index in range(30)]
            outcomes = pool.map(
                lambda key: try_execute(client, Request().set_field(key, "paid", "1")), keys
            )
            acknowledged_keys += [
                key for key, outcome in zip(keys, outcomes) if not is_error(outcome)
            ]
            time.sleep(max(0, end_time - time.monotonic()))
    assert acknowledged_keys
    time.sleep(6)
    cluster.stop_nodes(*cluster.founder_ids)
    print(f"the archive grew by {get_archive_bytes() - initial_bytes} bytes")
    options = [
        option
        for option in ["--allow-incomplete"]
        if option in cluster.run_command("export", "--help").stdout
    ]
    result = cluster.run_command("export", "--archive", url, "--at", "latest", *options)
    print("export:", result.returncode, result.stderr.strip())
    records = parse_records(result.stdout)
    missing_count = sum(key not in records for key in acknowledged_keys)
    report_result(
        missing_count == 0,
        f"{missing_count} of {len(acknowledged_keys)} acknowledged writes cannot be restored",
    )
