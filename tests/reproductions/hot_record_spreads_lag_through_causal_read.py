"""After a split, a causal read of a hot record spreads its shard's lag to a healthy shard.

Promise: B9 and AVA5 (a lag fails no causal request). Release 0.4.0 answers both requests at once.
Trigger: a split has separated an auction from a player. The auction gets continuous causal writes,
and its shard lags. One causal request reads both, and another session then moves the player.
Cause: after four changed versions, SessionScheduler::continue_validation makes the read a
transaction. Its lock on the player stays while its prepare waits for the lagging shard.
--control creates the two shards without a split.
"""

import multiprocessing
import time
from concurrent.futures import ThreadPoolExecutor

from known_support import IS_CONTROL, SmallCluster, is_error, require_reply, try_execute
from protocol_support import find_key
from report_support import Client, Request, report_result

AUCTION_KEY, PLAYER_KEY = find_key("auction", 0, 2), find_key("player", 1, 2)


def write_auction():
    with Client(cluster.config) as client:
        session = client.open_session()
        write = Request("causal").increment_field(AUCTION_KEY, "views", 1)
        while True:
            session.execute_request(write)


def run_reads(_):
    """Returns the first error, or the last reply."""
    end_time = time.monotonic() + 2
    while not is_error(reply := try_execute(client, read)) and time.monotonic() < end_time:
        pass
    return reply


with SmallCluster(3, shard_count=2 if IS_CONTROL else 1) as cluster:
    cluster.start_cluster()
    if not IS_CONTROL:
        cluster.require_command("shard", "split", 0, "--at", 1 << 31)
        cluster.require_health()
    cluster.require_command("shard", "throttle", 0, 1, "--duration", 60)
    writers = [multiprocessing.Process(target=write_auction, daemon=True) for _ in range(2)]
    for writer in writers:
        writer.start()
    time.sleep(0.5)
    read = Request("causal").get_field(AUCTION_KEY, "views").get_field(PLAYER_KEY, "x")
    with Client(cluster.config) as client, ThreadPoolExecutor() as pool:
        require_reply(client, Request("causal").get_field(PLAYER_KEY, "x"))
        reads = pool.map(run_reads, range(4))
        time.sleep(0.8)
        move = try_execute(client, Request("causal", timeout=1).set_field(PLAYER_KEY, "x", 1))
        errors = [reply for reply in reads if is_error(reply)]
    for writer in writers:
        writer.kill()
    report_result(not errors and not is_error(move),
                  f"{len(errors)} of 4 readers failed; the move: {type(move).__name__}")
