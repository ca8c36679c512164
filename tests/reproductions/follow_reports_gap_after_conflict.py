"""`changes --follow` skips writes at the end of a conflict, although the right replica has them.

Promise (docs/changes.md, History): a gap has entries that a majority of the replicas lacks, and no
reachable one retains.

Steps, with 3 nodes and 1 shard:
1. Write a balance, of which node 3 changes one digit, as a memory error would. Let node 3 lead.
2. Start 12 readers with --follow. Empty node 2, and wait until `status` shows the conflict.
3. Write 10 other records, and let node 1 lead, which has the right version.
4. Run `shard rebuild` for nodes 3 and 2, and write a last record.

Expected: each reader prints all 11 writes, as a later command does from node 1.
Got: some print a gap in place of the 10 writes. It is a race, so there are up to 6 attempts.
--control lets node 2 lead and empties no node, so the same rebuilds run without a conflict.
"""

import json
import shutil
import sys
import time

from conflict_support import ConflictCluster
from report_support import Client, Request, report_result, wait_until

READER_NAMES = [f"reader-{index}" for index in range(12)]


def write_record(cluster, key):
    with Client(cluster.config, default_timeout=20) as client:
        client.open_session().execute_request(Request().set_field(key, "count", 1))


def list_lines(output, line_type):
    lines = [json.loads(line) for line in output.splitlines() if line.startswith("{")]
    return [line for line in lines if line["type"] == line_type]


def run_attempt(cluster):
    cluster.start_cluster(faulty_node_id=3)
    cluster.write_balance()
    for name in READER_NAMES:
        cluster.spawn_process(name, "changes", "--prefix", "item:", "--since", "now", "--follow")
        time.sleep(0.037)
    if "--control" not in sys.argv:
        cluster.transfer_leadership(3)
        cluster.stop_nodes(2)
        shutil.rmtree(cluster.get_data_directory(2))
        cluster.start_nodes(2)
        assert wait_until(cluster.has_conflict, 60)
    time.sleep(2)
    for index in range(10):
        write_record(cluster, f"item:{index}")
    cluster.transfer_leadership(1)
    time.sleep(3)
    for node_id in (3, 2):
        assert wait_until(
            lambda: cluster.run_command("shard", "rebuild", 0, node_id).returncode == 0, 30)
    cluster.require_health()
    write_record(cluster, "item:last")
    assert wait_until(lambda: all("item:last" in cluster.read_log(n) for n in READER_NAMES), 30)
    output = cluster.require_command("changes", "--prefix", "item:", "--since", "1h")
    assert len(list_lines(output, "changed")) == 11, output
    counts = [len(list_lines(cluster.read_log(name), "changed")) for name in READER_NAMES]
    gaps = [gap for name in READER_NAMES for gap in list_lines(cluster.read_log(name), "gap")]
    return set(counts) == {11}, f"of 11 writes, the readers print {counts}; {gaps[:1]}"


for _ in range(6):
    with ConflictCluster(3, 1) as attempt_cluster:
        is_correct, description = run_attempt(attempt_cluster)
    if not is_correct:
        break
report_result(is_correct, description)
