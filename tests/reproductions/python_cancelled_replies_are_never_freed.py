"""The blocking Python client never frees the reply to a cancelled call whose session is dropped.

Promise (docs/client-api.md, "An idle session costs only its 32-byte handle"): a call may be
cancelled and its session destroyed. Nothing of it remains once its request has finished.
Steps: a gevent program opens a session per web request, and reads a saved game of 1 MiB under
gevent.Timeout. The node is paused while 20 such calls time out, and is then resumed. This is
repeated 20 times.
Expected: the resident memory grows by less than 150 MiB.
Got: it grows by 400 MiB, one reply per cancelled call, and stays until the client is freed.
--control uses no gevent.Timeout, so the calls wait for the node. The script needs an interpreter
with gevent.
"""

import subprocess

from clients_support import IS_CONTROL, find_gevent_interpreter, make_python_environment
from report_support import FaultCluster, report_result

PROGRAM = """
from gevent import monkey

monkey.patch_all()
import gc, gevent, os, signal, sys, tandemkv

config, node_process_id, is_control = sys.argv[1], int(sys.argv[2]), sys.argv[3] == "True"
READ_SAVE = tandemkv.Request("causal").get_field("player:1", "save")


def get_resident_mib():
    return int(open("/proc/self/statm").read().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


def handle_web_request():
    with gevent.Timeout(None if is_control else 0.1, False):
        client.open_session().execute_request(READ_SAVE)


with tandemkv.Client(config, default_timeout=20) as client:
    client.open_session().execute_request(
        tandemkv.Request().set_field("player:1", "save", os.urandom(1 << 20))
    )
    initial_mib = get_resident_mib()
    for _ in range(20):
        os.kill(node_process_id, signal.SIGSTOP)
        greenlets = [gevent.spawn(handle_web_request) for _ in range(20)]
        gevent.sleep(0.2)
        os.kill(node_process_id, signal.SIGCONT)
        gevent.joinall(greenlets)
        gevent.sleep(0.5)
    client.open_session().execute_request(READ_SAVE)
    gc.collect()
    print(get_resident_mib() - initial_mib)
"""

with FaultCluster(node_count=1, shard_count=1, memory_bytes="2GiB") as cluster:
    interpreter = find_gevent_interpreter()
    cluster.start_cluster()
    result = subprocess.run(
        [interpreter, "-c", PROGRAM, cluster.config, str(cluster.nodes[1].pid), str(IS_CONTROL)],
        stdout=subprocess.PIPE,
        text=True,
        check=True,
        timeout=120,
        env=make_python_environment(),
    )
    growth_mib = int(result.stdout)
    report_result(growth_mib < 150, f"the resident memory grew by {growth_mib} MiB")
