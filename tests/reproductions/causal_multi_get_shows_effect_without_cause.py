"""After a split, a causal multi-get shows a write without the write that precedes it.

Promise: a read shows a write only with its causes. docs/guarantees.md (P2) admits the behavior.
Trigger: one session sets a counter in 8 records, always in the same order. Other processes read
all 8 in one causal request. The keys shared a shard until `shard split`. 2% of the clients'
datagrams are lost; without any loss, about 1 to 10 replies in 100,000 are wrong.
Cause: the client sends the parts of a causal read in parallel, and never compares their replies.
--control does not split.
"""

import multiprocessing
import time

from partition_support import RoutedCluster

from known_support import IS_CONTROL
from report_support import Client, Request, TandemKVError, report_result

KEYS = [f"step:{index}" for index in range(8)]


def run_worker(worker_index):
    """Worker 0 writes. Returns the read count, and the replies in which a later key is ahead."""
    read_count, wrong_replies, round_number = 0, [], 0
    with Client(cluster.config) as client:
        session = client.open_session()
        while time.monotonic() < end_time:
            if worker_index == 0:
                round_number += 1
                for key in KEYS:
                    session.execute_request(Request().set_integer(key, "round", round_number))
                continue
            request = Request("causal")
            for key in KEYS:
                request.get_field(key, "round")
            try:
                rounds = [
                    int(result.value or 0) for result in session.execute_request(request).results
                ]
            except TandemKVError:
                continue
            read_count += 1
            if rounds != sorted(rounds, reverse=True):
                wrong_replies.append(rounds)
    return read_count, wrong_replies


with RoutedCluster(3, 3, shard_count=1, is_on_tmpfs=True) as cluster:
    cluster.start_nodes(1, 2, 3)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    if not IS_CONTROL:
        cluster.require_command("shard", "split", "--to", 6)
        cluster.require_health()
    cluster.network.drop_datagrams(2)
    end_time = time.monotonic() + 15
    pool = multiprocessing.Pool(4)
    results = pool.map(run_worker, range(4), chunksize=1)
    pool.close()
    pool.join()
    wrong_replies = [rounds for _, replies in results for rounds in replies]
    report_result(
        not wrong_replies,
        f"{len(wrong_replies)} of {sum(count for count, _ in results)} replies have a write "
        f"without its cause, such as {wrong_replies[:1]}",
    )
