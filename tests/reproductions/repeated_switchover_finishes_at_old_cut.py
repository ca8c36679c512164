"""The repeat of an interrupted `standby promote --planned` exits with 0, and lacks acknowledged
writes.

Promise: --planned keeps every acknowledged write, and fences the primary.
Trigger: the command is killed in its last step, when some shards of the standby serve and others do
not. The operator abandons the switchover as docs/standby.md says: stop the archiver, `standby
unfence`, archive to a new URL. The primary takes a write. The operator then repeats the command. No
clock is wrong, and no archiver of the old URL runs again.
Cause: attempt_promotion (src/archive/standby/standby_promotion.cc) skips prepare_promotion once any
shard has the stage Promoted, so nothing tests that the primary is still fenced.
Right behavior: the repeat fails or waits, or the standby has the write and the primary is fenced.
--control repeats the command without the unfence.
"""

import signal
import sys
import time

from report_support import report_result, wait_until
from standby_support import Scenario, kill_process, require_condition

IS_CONTROL = "--control" in sys.argv

with Scenario() as scenario:
    primary = scenario.create_cluster("primary", shard_count=2)
    standby = scenario.create_cluster("standby", shard_count=100)
    url = scenario.create_archive()
    archiver = primary.start_process("archiver", "archive", "run", url)
    primary.require_command("set", "player:7", "coins", "1")
    scenario.wait_for_new_cut(url)
    standby.start_process("applier", "standby", "follow", url)
    require_condition(standby.get_standby_cut, "the standby's first cut")

    # Short pauses only select the instant of the kill.
    promotion = standby.start_process(
        "promotion", "standby", "promote", url, "--planned", "--jobs=1"
    )
    require_condition(lambda: "fenced" in primary.require_command("standby", "status"), "the fence")
    deadline = time.monotonic() + 40
    while True:
        promotion.send_signal(signal.SIGSTOP)
        roles = standby.run_command("standby", "status").stdout
        if "primary" in roles:
            break
        assert time.monotonic() < deadline and promotion.poll() is None, roles
        promotion.send_signal(signal.SIGCONT)
        time.sleep(0.01)
    kill_process(promotion)
    print("standby after the kill:", roles.strip().replace("\n", "; "))
    assert "standby" in roles, "all shards were promoted before the kill"

    expected_coins = "1"
    if not IS_CONTROL:
        kill_process(archiver)
        primary.require_command("standby", "unfence")
        primary.start_process(
            "new-archiver", "archive", "run", scenario.create_archive("new-archive")
        )
        expected_coins = "2"
        primary.require_command("set", "player:7", "coins", expected_coins)
    repeat = standby.start_process("repeat", "standby", "promote", url, "--planned")
    wait_until(lambda: repeat.poll() is not None, 15)
    print("repeat:", scenario.read_log("repeat").strip().split("\n")[-1])
    coins = standby.run_command("get", "player:7", "coins").stdout.strip()
    is_fenced = "fenced" in primary.require_command("standby", "status")
    report_result(
        repeat.poll() != 0 or (coins == expected_coins and is_fenced),
        f"exit_status={repeat.poll()} standby_coins={coins} expected_coins={expected_coins} "
        f"is_primary_fenced={is_fenced}",
    )
