"""Contended transactions with a decider deadlock until their wait limits, and fail with conflicts.

Promise: no request starves or deadlocks, and transactions get locks in the order of their first
attempts.
Trigger: no fault. 48 connections to a default gateway run MULTI blocks that each increment 5 of 12
records and read one field. Then 32 native sessions run transactions on 17 of 24 shards. Both forms
always have a decider, and several prepares that queue.
Expected: no request fails, as with the same writes without the read, or on 16 shards.
Cause: a wound goes only to the holder's deciding parts (LockManager::wound_holder in
src/shard/locks/lock_manager.cc). With a decider that is one part, which has not been sent. The
holder's prepare that waits for the older transaction is never wounded, so a cycle lasts until that
prepare's max_lock_wait_ms. TransactionPlanner::plan_attempt doubles that limit with each retry, so
the cycles soon outlast the requests' timeouts.
--control leaves the read out of the blocks, and uses 16 shards in each transaction.
"""

import collections
import random
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from protocol_support import execute_request, find_key
from report_support import Client, FaultCluster, Request, TandemKVError, report_result

SHARD_COUNT = 24
DURATION_SECONDS = 8
KEYS = [find_key(f"guild{shard}", shard, SHARD_COUNT) for shard in range(SHARD_COUNT)]


def run_block(connection, generator):
    keys = generator.sample(KEYS[:12], 5)
    reply = connection.run_pipeline(
        "MULTI",
        ["APPLY", "ID", f"{{{keys[0]}}}:{uuid.uuid4()}"],
        *(["HINCRBY", key, "coins", 1] for key in keys),
        *([] if IS_CONTROL else [["HGET", keys[0], "name"]]),
        "EXEC",
    )[-1]
    return "ok" if isinstance(reply, list) else reply.split(":")[0]


def run_transaction(session, generator):
    request = Request()
    for key in generator.sample(KEYS, 16 if IS_CONTROL else 17):
        request.increment_field(key, "coins", 1)
    reply = execute_request(session, request)
    return type(reply).__name__ if isinstance(reply, TandemKVError) else "ok"


def count_failures(name, session_count, open_session, run_request):
    """Runs a closed loop of requests in each session."""
    end_time = time.monotonic() + DURATION_SECONDS
    outcomes = []

    def run_session(index):
        generator, session = random.Random(index), open_session()
        while time.monotonic() < end_time:
            outcome = run_request(session, generator)
            outcomes.append((time.monotonic(), outcome))
            if outcome != "ok":
                session = open_session()  # A gateway connection runs no write after a failed one.

    with ThreadPoolExecutor(session_count) as pool:
        list(pool.map(run_session, range(session_count)))
    counts = collections.Counter(outcome for _, outcome in outcomes)
    commit_times = sorted(reply_time for reply_time, outcome in outcomes if outcome == "ok")
    max_gap = max(later - earlier for earlier, later in zip(commit_times, commit_times[1:]))
    print(f"{name}: {dict(counts)}; no commit for up to {max_gap * 1000:.0f} ms")
    return len(outcomes) - counts["ok"]


with FaultCluster(node_count=3, shard_count=SHARD_COUNT, is_on_tmpfs=True) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    failure_count = count_failures("blocks", 48, RespConnection, run_block)
    time.sleep(2)
    with Client(cluster.config) as client:
        failure_count += count_failures("transactions", 32, client.open_session, run_transaction)
    report_result(failure_count == 0, f"{failure_count} requests failed without a fault")
