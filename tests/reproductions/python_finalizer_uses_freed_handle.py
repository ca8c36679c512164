"""Python frees a native session or client before the finalizers that still use it have run.

Promise: a session or client that the program can still reach works, or raises a TandemKVError.
Steps, without any fault, each in a program of its own: "logout": a Player has a session, and a
__del__ that deletes its login lock. It is part of a reference cycle (it stores a bound method), so
the garbage collector finalizes it. "close": a Store in a reference cycle calls client.close() in
__del__. "generator": a suspended generator, part of a cycle, writes through its session in a
finally block. "copy": copy.copy(session) is used after the original has been dropped.
Expected: exit status 0. The write is applied, or an exception is raised.
Got: SIGSEGV, SIGABRT or a hang: the call uses freed memory.
--control has no cycle, so reference counting finalizes the objects, and keeps the original of the
copy.
"""

import subprocess
import sys

from clients_support import IS_CONTROL, make_python_environment
from report_support import FaultCluster, report_result

PROGRAM = """
import copy, gc, sys
from tandemkv import Client, Request, TandemKVError
config, case, is_control = sys.argv[1], sys.argv[2], sys.argv[3] == "True"

class Player:
    def __init__(self, client):
        self.session = client.open_session()
        self.session.execute_request(Request().set_field("{player:1}:login", "owner", "server-1"))
        self.on_disconnect = None if is_control else self.log_out

    def log_out(self):
        self.session.execute_request(Request().delete_record("{player:1}:login"))

    def __del__(self):
        self.log_out()

class Store:
    def __init__(self):
        self.client = Client(config)
        self.on_shutdown = None if is_control else self.__del__

    def __del__(self):
        self.client.close()

def run_quest(session, owner):
    try:
        yield
    finally:
        session.execute_request(Request().set_field("player:1", "quest", "abandoned"))

with Client(config) as client:
    for _ in range(20):
        if case == "logout":
            Player(client)
        elif case == "close":
            Store()
        elif case == "generator":
            quests = []
            quests.append(run_quest(client.open_session(), None if is_control else quests))
            next(quests[0])
            del quests
        else:
            try:
                session = client.open_session()
                session_copy = copy.copy(session)
                if not is_control:
                    del session
                session_copy.execute_request(Request().set_field("player:1", "position", "3,4"))
            except (TypeError, TandemKVError) as error:
                print("refused:", error)
        gc.collect()
"""

with FaultCluster(node_count=1, shard_count=1) as cluster:
    cluster.start_cluster()
    outcomes = {}
    for case in ("logout", "close", "generator", "copy"):
        try:
            outcomes[case] = subprocess.run(
                [sys.executable, "-c", PROGRAM, cluster.config, case, str(IS_CONTROL)],
                timeout=20,
                env=make_python_environment(),
            ).returncode
        except subprocess.TimeoutExpired:
            outcomes[case] = "hang"
    report_result(set(outcomes.values()) == {0}, f"exit statuses: {outcomes}")
