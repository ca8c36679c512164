"""The example server's login lock can expire after 41 idle seconds instead of 60.

Promise (examples/README.md): the lock "expires after 60 idle seconds", and until then a second
server cannot overwrite the player.
Steps: server 1 logs ada in at 0 s and moves her at 19 s. At 63 s, which is 44 idle seconds, server
2 tries to log her in and to move her, and server 1 moves her again.
Expected: server 2 gets condition_failed, and server 1 gets ok.
Got: server 2 gets ok and overwrites the position, and server 1 gets condition_failed.
--control makes the first move at 21 s, where the server renews the lock.
"""

import subprocess
import time

from clients_support import IS_CONTROL
from report_support import BUILD_DIRECTORY, FaultCluster, report_result


def start_game_server(cluster):
    server = subprocess.Popen(
        [BUILD_DIRECTORY / "bin/game-server", cluster.config],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    cluster.child_processes.append(server)
    return server


def run_line(server, line):
    print(line, file=server.stdin, flush=True)
    return server.stdout.readline().strip()


with FaultCluster(node_count=1, shard_count=1) as cluster:
    cluster.start_cluster()
    first_server, second_server = start_game_server(cluster), start_game_server(cluster)
    assert run_line(first_server, "ada login") == "ok"
    login_time = time.monotonic()
    time.sleep(21 if IS_CONTROL else 19)
    assert run_line(first_server, "ada move 1,1") == "ok"
    move_time = time.monotonic()
    time.sleep(login_time + 63 - time.monotonic())
    second_login = run_line(second_server, "ada login")
    run_line(second_server, "ada move 9,9")
    first_move = run_line(first_server, "ada move 2,2")
    report_result(
        second_login.startswith("condition_failed") and first_move == "ok",
        (
            f"after {time.monotonic() - move_time:.0f} idle seconds, the login on server 2:"
            f" {second_login[:40]}; the move on server 1: {first_move[:40]}"
        ),
    )
