"""A fenced cluster refuses every client, while every health check passes.

Promise: `status --check` exits with 1 unless healthy. docs/standby.md admits a part.
Trigger: `standby fence`.
Cause: `status` never asks for the shards' role, and the commands repeat `unavailable` silently.
Right behavior: `status` names the fence or --check fails, and `scan` and `delete-prefix` print
something within 15 s.
--control does not fence.
"""

import time

from known_support import IS_CONTROL, SmallCluster, is_error, require_reply, try_execute
from report_support import Client, Request, fetch_health_status, report_result

with SmallCluster(3, shard_count=3) as cluster:
    cluster.start_cluster()
    with Client(cluster.config, default_timeout=3) as client:
        require_reply(client, Request().set_field("player:1", "coins", "1"))
        if not IS_CONTROL:
            cluster.require_command("standby", "fence")
        time.sleep(2)
        outcome = try_execute(client, Request().get_field("player:1", "coins"))
    print("read:", outcome)
    assert is_error(outcome) != IS_CONTROL
    status = cluster.run_command("status", "--check")
    is_fence_hidden = (
        is_error(outcome) and status.returncode == 0 and "fenced" not in status.stdout.lower()
    )
    commands = {
        name: cluster.spawn_process(name, name, "player:") for name in ["scan", "delete-prefix"]
    }
    time.sleep(15)
    for name, process in commands.items():
        print(f"{name}: exit status {process.poll()}, output {cluster.read_log(name)!r}")
    silent_commands = [
        name
        for name, process in commands.items()
        if process.poll() is None and not cluster.read_log(name)
    ]
    report_result(
        not is_fence_hidden and not silent_commands,
        f"status --check: {status.returncode}; /health: {fetch_health_status(1)}; "
        f"silent after 15 s: {silent_commands}",
    )
