"""An asyncio session runs requests in the order in which their coroutines start, not in that of
their submission.

Promise (docs/client-api.md, Submitting without waiting): a session's requests run in the order of
submission, and "a request counts as submitted when its coroutine is created".
Steps, without any fault: step = create_task(session.execute_request(A)), then await
session.execute_request(B). A and B append to one list. In a second case, a strong read B follows a
causal write A.
Expected: the list is [A, B], the request numbers are 1 and 2, and the read sees the write.
Got: the list is [B, A], the numbers are 2 and 1, and the read misses the session's own write.
--control awaits A before it creates B.
"""

import asyncio

from clients_support import IS_CONTROL, read_record
from report_support import AsyncClient, FaultCluster, Request, report_result


async def run_pair(client, first_request, second_request):
    session = client.open_session()
    first_task = asyncio.create_task(session.execute_request(first_request))
    if IS_CONTROL:
        await first_task
    second_reply = await session.execute_request(second_request)
    return await first_task, second_reply


async def run_cases(cluster):
    async with AsyncClient(cluster.config) as client:
        replies = await run_pair(
            client,
            Request("causal").append_element("player:1", "log", "step", 10),
            Request().append_element("player:1", "log", "reward", 10),
        )
        _, read_reply = await run_pair(
            client,
            Request("causal").set_field("player:2", "position", "3,4"),
            Request().get_field("player:2", "position"),
        )
        return [reply.request_number for reply in replies], read_reply.results[0].value


with FaultCluster(node_count=1, shard_count=1) as cluster:
    cluster.start_cluster()
    request_numbers, position = asyncio.run(run_cases(cluster))
    elements = list(read_record(cluster, "player:1")[b"log"])
    report_result(
        elements == [b"step", b"reward"] and request_numbers == [1, 2] and position == b"3,4",
        f"elements={elements} request_numbers={request_numbers} position={position}",
    )
