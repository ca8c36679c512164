"""A request of an interrupted `import` undoes a later write, since the command dies in its fence.

Promise: docs/backup.md. After Ctrl-C, SIGTERM or SIGHUP, `restore` and `import` stop their requests
in transit, and warn if they cannot.
Trigger: the network delays one request. In the first case the command runs as `import 2>&1 | tee`,
and Ctrl-C signals the process group. In the second it runs under timeout(1), which sends SIGTERM to
the command and then to its group.
Cause: src/cli/interruption_fence.cc prints before it fences, with SIGPIPE and the ending
signals at their default actions.
--control sends one SIGINT to a command whose standard error is a file.
"""

import contextlib
import os
import signal
import socket
import subprocess
import threading
import time

from known_support import IS_CONTROL, SmallCluster, read_field, require_reply
from report_support import BASE_PORT, BINARY, Client, Request, report_result


class DelayProxy:
    """Holds the first segment that contains trigger until release_event is set."""

    def __init__(self, port, target_port, trigger):
        self.listener = socket.create_server(("127.0.0.1", port))
        self.target_port, self.trigger = target_port, trigger
        self.trigger_event, self.release_event = threading.Event(), threading.Event()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            server = socket.create_connection(("127.0.0.1", self.target_port))
            for pair in ((client, server, True), (server, client, False)):
                threading.Thread(target=self.forward_bytes, args=pair, daemon=True).start()

    def forward_bytes(self, source, destination, is_request):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if is_request and self.trigger in data and not self.trigger_event.is_set():
                    self.trigger_event.set()
                    self.release_event.wait()
                with contextlib.suppress(OSError):
                    destination.sendall(data)


def is_write_undone(index, case):
    require_reply(client, Request().set_field("player:1", "owner", "bob"))
    proxy = DelayProxy(BASE_PORT + 20 + index, BASE_PORT + 1, b"alice")
    config_path = cluster.directory / "proxy.toml"
    config_path.write_text(cluster.config.read_text().replace(
        cluster.addresses[1], f"127.0.0.1:{BASE_PORT + 20 + index}"))
    prefix = ["timeout", "600"] if case == "timeout" else []
    command = subprocess.Popen([*prefix, BINARY, "import", lines_path, "--config", config_path],
                               stderr=subprocess.PIPE if case == "tee" else None)
    cluster.child_processes.append(command)
    if case == "tee":
        tee = subprocess.Popen(["tee", cluster.directory / "import.log"], stdin=command.stderr)
        command.stderr.close()
    assert proxy.trigger_event.wait(20), "import has sent no record"
    if case == "tee":
        for process in (tee, command):
            os.kill(process.pid, signal.SIGINT)
        tee.wait(30)
    else:
        command.send_signal(signal.SIGALRM if case == "timeout" else signal.SIGINT)
    command.wait(30)
    require_reply(client, Request().set_field("player:1", "owner", "carol"))
    proxy.release_event.set()
    time.sleep(1)
    owner = read_field(client, "player:1", "owner")
    print(f"{case}: exit status {command.returncode}, owner={owner!r}")
    return owner != b"carol"


with SmallCluster(1, shard_count=1) as cluster:
    cluster.start_cluster()
    lines_path = cluster.directory / "lines"
    with Client(cluster.config) as client:
        require_reply(client, Request().set_field("player:1", "owner", "alice"))
        cluster.require_command("export", lines_path)
        cases = ["direct"] * 3 if IS_CONTROL else ["tee"] * 3 + ["timeout"] * 5
        failed_cases = [case for index, case in enumerate(cases) if is_write_undone(index, case)]
    report_result(not failed_cases, f"cases that undid a later write: {failed_cases}")
