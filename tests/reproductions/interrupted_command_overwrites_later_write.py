"""A request of a command that has exited undoes an application's later strong write.

Promise: an acknowledged strong write is never undone. Only a later restore, import or delete-prefix
fences the request.
Trigger: the network delays one connection of `import`, `restore --overwrite` or `delete-prefix`,
and the operator presses Ctrl-C. After the command's exit, an application writes the record. The
delayed bytes arrive 8 s after they were sent.
Cause: the commands fence only at their start (src/backup/tool_requests.cc), SIGINT ends them at
once, and a request has no deadline in cluster time. delete-prefix is safe: it requires a version.
--control delivers the delayed bytes before the application's write.
"""

import signal
import subprocess
import time

from delay_proxy_support import DelayProxy
from known_support import IS_CONTROL, SmallCluster, read_field, require_reply
from report_support import BASE_PORT, BINARY, Client, Request, report_result

with SmallCluster(1, shard_count=1) as cluster:
    cluster.start_cluster()
    backup_path, lines_path = cluster.directory / "game.backup", cluster.directory / "lines"
    with Client(cluster.config) as client:
        require_reply(client, Request().set_field("player:1", "owner", "alice"))
        # The first request of `restore` has no term, and is refused.
        require_reply(client, Request().set_field("guild:1", "save", "a" * 200000))
        cluster.require_command("backup", backup_path)
        cluster.require_command("export", lines_path)
        commands = [(["import", lines_path], b"alice"),
                    (["restore", "--overwrite", backup_path], b"alice"),
                    (["delete-prefix", "player:"], b"player:1")]
        undoing_commands = []
        for index, (arguments, trigger) in enumerate(commands):
            require_reply(client, Request().set_field("player:1", "owner", "bob"))
            proxy = DelayProxy(BASE_PORT + 20 + index, BASE_PORT + 1, trigger)
            config_path = cluster.directory / "proxy.toml"
            config_path.write_text(cluster.config.read_text().replace(
                cluster.addresses[1], f"127.0.0.1:{BASE_PORT + 20 + index}"))
            command = subprocess.Popen([BINARY, *arguments, "--config", config_path])
            cluster.child_processes.append(command)
            assert proxy.trigger_event.wait(20), f"{arguments[0]} has sent no {trigger!r}"
            command.send_signal(signal.SIGINT)
            command.wait(30)
            if IS_CONTROL:
                proxy.release_event.set()
            time.sleep(1)
            require_reply(client, Request().set_field("player:1", "owner", "carol"))
            time.sleep(1 if IS_CONTROL else 7)
            proxy.release_event.set()
            time.sleep(1)
            owner = read_field(client, "player:1", "owner")
            print(f"{arguments[0]}: exit status {command.returncode}, owner={owner!r}")
            if owner != b"carol":
                undoing_commands.append(arguments[0])
    report_result(not undoing_commands, f"commands that undid a later write: {undoing_commands}")
