"""Reads do not starve a writing transaction: its conflicts are retried, and do not deadlock.

Steps: 8 sessions repeat a strong read of an auction and a bidder, whose shard is the higher one.
One other client repeats a transaction that writes both, and names the auction as its
decider, as docs/client-api.md advises. There are 6 rounds of 4 s, each with new clients.

Expected: every transaction commits within its timeout of 2 s.
Got: in some rounds, most fail with ConflictError.
--control: the transaction names no decider.
--idempotency-key: instead, a key and a result of 20 kB make the auction's shard the decider.
"""

import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from protocol_support import IS_CONTROL, execute_request, find_key
from report_support import Client, FaultCluster, Request, count_outcomes, report_result

READER_COUNT = 8
HAS_KEY = "--idempotency-key" in sys.argv


def repeat_request(client, make_request, end_time):
    session, outcomes = client.open_session(), []
    while time.monotonic() < end_time:
        outcomes.append(execute_request(session, make_request()))
    return count_outcomes(outcomes)


def make_write():
    write = Request() if IS_CONTROL or HAS_KEY else Request(decider=auction)
    write.increment_field(auction, "price", 1).increment_field(bidder, "coins", -1)
    if HAS_KEY:
        write.get_field(bidder, "save").set_idempotency_key(f"{{{auction}}}:{uuid.uuid4()}")
    return write


with FaultCluster(node_count=3, shard_count=4) as cluster:
    cluster.start_cluster()
    auction, bidder = find_key("auction", 0, 4), find_key("bidder", 2, 4)
    read = Request().get_field(bidder, "coins").get_field(auction, "price")
    with Client(cluster.config) as client:
        client.open_session().execute_request(Request().set_field(bidder, "save", bytes(20000)))
    results = []
    for _ in range(6):
        with (
            Client(cluster.config) as reader,
            Client(cluster.config) as writer,
            ThreadPoolExecutor(READER_COUNT) as executor,
        ):
            end_time = time.monotonic() + 4
            for _ in range(READER_COUNT):
                executor.submit(repeat_request, reader, lambda: read, end_time)
            results.append(repeat_request(writer, make_write, end_time))
    report_result(all(set(counts) == {"ok"} for counts in results), f"writes: {results}")
