"""One valid request on the primary stops the standby for good, and no promotion can finish.

Promise: a standby applies every cut, and `standby promote` serves the last one. Requests of up to
16 MiB work.
Trigger: one request of 12 MiB deletes a record of more than expiry_step_cells cells, and writes a
sorted set to its key. `import`, `restore --overwrite` and a rollback send such requests too.
Cause: X4 stores all writes behind the deletion in one cell, here of about 24 MiB, since a sorted
set has each member twice. StandbyShard::add_effect (src/archive/standby/standby_shards.cc) cannot
divide one effect, and a node closes an operator's connection at a frame above
max_client_frame_bytes (src/wire/frame.h), about 20 MiB. Every applier and every promotion repeats
that frame.
--control deletes the record in a request of its own.
"""

import os
import subprocess
import sys

from report_support import Request, report_result, wait_until
from standby_support import Scenario, require_condition

is_control = "--control" in sys.argv
with Scenario() as scenario:
    primary = scenario.create_cluster("primary", memory_bytes="2GiB")
    standby = scenario.create_cluster("standby", memory_bytes="2GiB")
    url = scenario.create_archive()
    primary.start_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    standby.start_process("applier", "standby", "follow", url)
    require_condition(standby.get_standby_cut, "the standby's first cut")

    with primary.open_client() as client:
        session = client.open_session()
        for first_number in range(0, 6000, 3000):
            request = Request()
            for number in range(first_number, first_number + 3000):
                request.set_score("auctions", "by_price", f"auction:{number}", number)
            session.execute_request(request)
        request = Request().delete_record("auctions")
        if is_control:
            session.execute_request(request)
            request = Request()
        for number in range(3000):
            request.set_score("auctions", "by_price", os.urandom(4000), number)
        session.execute_request(request)
        session.execute_request(Request().set_field("player:7", "sword", "1"))

    cut_number = scenario.wait_for_new_cut(url)
    assert "player:7" in scenario.export_archive(url, f"cut:{cut_number}", "--prefix", "player:")
    is_following = wait_until(lambda: standby.get_standby_cut() >= cut_number, 15)
    try:
        promotion = standby.run_command("standby", "promote", url, timeout_seconds=45)
        exit_status, message = promotion.returncode, promotion.stderr.strip().split("\n")[-1]
    except subprocess.TimeoutExpired:
        exit_status, message = None, "no result within 45 s"
    print("applier:", scenario.read_log("applier").strip().split("\n")[-1])
    print("promotion:", message)
    print("primary:", primary.require_command("standby", "status").strip())
    print("standby:", standby.require_command("standby", "status").strip())
    has_write = standby.run_command("get", "player:7", "sword").stdout == "1\n"
    report_result(is_following and exit_status == 0 and has_write,
                  f"is_following={is_following} promotion_exit_status={exit_status} "
                  f"standby_serves_last_write={has_write}")
