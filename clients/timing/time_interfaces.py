#!/usr/bin/env python3
"""Compares the client interfaces on a running cluster, and prints requests/s as a Markdown table.

Each session alternates a causal write and a checked causal read of its key timing:N, in a closed
loop. One session uses the blocking calls, and more use the asynchronous ones. Each cell is the
median and the range of three runs, which alternate between the interfaces. In the rows with items,
each request instead reads that many members of a sorted set.
"""

import argparse
import asyncio
import statistics
import subprocess
import time
from collections.abc import Generator

from tandemkv import AsyncClient, AsyncSession, Client, Range, Reply, Request

INTERFACES = ("C++ polled", "C++", "C", "Python")
# Bytes, sessions, items.
WORKLOADS = ((100, 1, 0), (100, 1000, 0), (65536, 1, 0), (65536, 16, 0), (1048576, 1, 0),
             (0, 1, 1), (0, 1, 100), (0, 1, 4000))


class Workload:
    def __init__(self, value_bytes: int, seconds: int) -> None:
        self.value = b"x" * value_bytes
        self.deadline = time.monotonic() + seconds
        self.reply_count = 0

    def generate_requests(self, key: str) -> Generator[Request, None, None]:
        while time.monotonic() < self.deadline:
            yield Request("causal").set_field(key, "value", self.value)
            yield Request("causal").get_field(key, "value")

    def check_reply(self, reply: Reply) -> None:
        if reply.request_number % 2 == 0 and reply.results[0].value != self.value:
            raise RuntimeError(f"request {reply.request_number} read a wrong value")
        self.reply_count += 1

    def run_blocking(self, config_path: str) -> None:
        with Client(config_path) as client:
            session = client.open_session()
            for request in self.generate_requests("timing:0"):
                self.check_reply(session.execute_request(request))

    def read_items(self, config_path: str, item_count: int) -> None:
        with Client(config_path) as client:
            session = client.open_session()
            while time.monotonic() < self.deadline:
                request = Request("causal").get_range("timing:0", "board", Range(limit=item_count))
                if len(session.execute_request(request).results[0].items) != item_count:
                    raise RuntimeError(f"a range lacks some of its {item_count} items")
                self.reply_count += 1

    async def run_asyncio(self, config_path: str, session_count: int) -> None:
        async def run_session(session: AsyncSession) -> None:
            for request in self.generate_requests(f"timing:{session.id - 1}"):
                self.check_reply(await session.execute_request(request))

        async with AsyncClient(config_path) as client:
            await asyncio.gather(
                *(run_session(client.open_session()) for _ in range(session_count)))


def measure_rate(options: argparse.Namespace, interface: str, value_bytes: int,
                 session_count: int, item_count: int) -> float:
    start_time = time.monotonic()
    workload = Workload(value_bytes, options.seconds)
    if interface != "Python":
        workload.reply_count = int(subprocess.check_output(
            [options.program, options.config, interface, str(value_bytes), str(session_count),
             str(options.seconds), str(item_count)]))
    elif item_count:
        workload.read_items(options.config, item_count)
    elif session_count == 1:
        workload.run_blocking(options.config)
    else:
        asyncio.run(workload.run_asyncio(options.config, session_count))
    return workload.reply_count / (time.monotonic() - start_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", required=True)
    parser.add_argument("--program", default="build/bin/time_native")
    parser.add_argument("--seconds", type=int, default=1)
    options = parser.parse_args()
    with Client(options.config) as client:
        request = Request()
        for index in range(max(workload[2] for workload in WORKLOADS)):
            request.set_score("timing:0", "board", f"player:{index}", index)
        client.open_session().execute_request(request)
    print("| Value bytes | Sessions | Items |", " | ".join(INTERFACES), "|")
    print("|---" * (len(INTERFACES) + 3) + "|")
    for workload in WORKLOADS:
        runs = [[measure_rate(options, interface, *workload) for interface in INTERFACES]
                for _ in range(3)]
        cells = [f"{statistics.median(rates):,.0f} ({min(rates):,.0f} to {max(rates):,.0f})"
                 for rates in zip(*runs)]
        print("|", " | ".join([*(f"{number:,}" for number in workload), *cells]), "|", flush=True)


if __name__ == "__main__":
    main()
