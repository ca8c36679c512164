"""`standby promote --planned` from a distant machine fences the primary, and then never finishes.

Promise: in a switchover "neither cluster serves for a few seconds" (docs/standby.md).
Trigger: the standby has the brief's 400 shards, and the command runs 40 ms of round trip away from
it.
Cause: attempt_promotion (src/archive/standby/standby_promotion.cc) reads the cursors of all shards,
8 at a time, and only then changes the first ones by a compare-and-set. That takes 50 round trips. A
fenced primary still makes a cut per second, so the applier has changed those cursors by then. The
first conflict ends the attempt, and no applier learns that a promotion waits.
--control runs the command through the same relays without a delay.
"""

import asyncio
import contextlib
import sys
import threading
import time

from report_support import BASE_PORT, report_result, wait_until
from standby_support import Scenario, require_condition

ONE_WAY_DELAY_SECONDS = 0 if "--control" in sys.argv else 0.02
MAX_OUTAGE_SECONDS = 40


async def relay_bytes(reader, writer):
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(65536):
            loop.call_later(ONE_WAY_DELAY_SECONDS, writer.write, data)
    loop.call_later(ONE_WAY_DELAY_SECONDS, writer.close)


async def serve_relay(listening_port, target_port):
    tasks = []  # The event loop has only weak references to them.

    async def handle_connection(client_reader, client_writer):
        tasks.append(asyncio.current_task())
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", target_port)
        await asyncio.gather(relay_bytes(client_reader, node_writer),
                             relay_bytes(node_reader, client_writer), return_exceptions=True)

    server = await asyncio.start_server(handle_connection, "127.0.0.1", listening_port)
    await server.serve_forever()


with Scenario() as scenario:
    primary = scenario.create_cluster("primary", shard_count=4)
    standby = scenario.create_cluster("standby", shard_count=400)
    url = scenario.create_archive()
    primary.require_command("set", "player:7", "sword", "1")
    primary.start_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    standby.start_process("applier", "standby", "follow", url)
    require_condition(standby.get_standby_cut, "the standby's first cut")

    config_text = standby.config.read_text()
    for node_index in range(3):
        ports = (BASE_PORT + 50 + node_index, standby.first_port + node_index)
        threading.Thread(target=asyncio.run, args=(serve_relay(*ports),), daemon=True).start()
        config_text = config_text.replace(f':{ports[1]}"', f':{ports[0]}"')
    distant_config = scenario.directory / "distant.toml"
    distant_config.write_text(config_text)
    time.sleep(0.5)

    promotion = scenario.start_process("promotion", "standby", "promote", url, "--planned",
                                       "--config", distant_config)
    require_condition(lambda: promotion.poll() is not None or
                      "fenced" in primary.require_command("standby", "status"), "the fence")
    fence_time = time.monotonic()
    wait_until(lambda: promotion.poll() is not None, MAX_OUTAGE_SECONDS)
    outage_seconds = time.monotonic() - fence_time
    print("promotion:", *scenario.read_log("promotion").strip().split("\n")[-2:], sep="\n  ")
    for name, cluster in (("primary", primary), ("standby", standby)):
        print(f"{name}:", cluster.require_command("standby", "status").strip())
    assert promotion.poll() in (None, 0), "the promotion has failed"
    report_result(promotion.poll() == 0, f"promotion_exit_status={promotion.poll()} "
                  f"seconds_without_serving_cluster={outage_seconds:.0f}")
