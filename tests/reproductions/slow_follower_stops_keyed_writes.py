"""One follower with a slow link stops keyed writes if the other clocks differ by milliseconds.

Promise (docs/guarantees.md): a request with an idempotency key or a deadline asks a majority of the
clocks, and fails only while that majority is down or disagrees. Clocks agree within 250 ms.

Steps, with 3 replicas: the wall clocks of the nodes are 0, 100 and 50 ms ahead. Node 1 leads.
The delay of all bytes to node 3 grows to 3 s, as in the queue of an overloaded link. Nodes 1 and 2
have no fault. A client with a timeout of 2 s sends plain strong writes and keyed ones.

Expected: both kinds succeed. Got: the plain writes take milliseconds, and the keyed ones time out.
--control: all clocks are equal.
"""

import queue
import socket
import subprocess
import threading
import time

from report_support import BASE_PORT, Client, Request, count_outcomes, report_result
from time_support import IS_CONTROL, ClockCluster, get_option, try_execute

SKEW_MS = 0 if IS_CONTROL else get_option("--skew-ms", 100)
DELAY_SECONDS = get_option("--delay", 3.0)
PROXY_PORT = BASE_PORT + 53
SKEW_SHIM_SOURCE = """
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  static int (*next)(clockid_t, struct timespec*);
  if (!next) next = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = next(clock, time);
  if (clock == CLOCK_REALTIME && (time->tv_nsec += OFFSET_NS) >= 1000000000) {
    time->tv_nsec -= 1000000000;
    ++time->tv_sec;
  }
  return result;
}
"""
delay_seconds = 0


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def receive_chunks(source, chunks):
    try:
        while data := source.recv(1 << 16):
            chunks.put((time.monotonic() + delay_seconds, data))
    except OSError:
        pass
    chunks.put((0, b""))


def send_chunks(chunks, destination):
    try:
        for send_time, data in iter(chunks.get, (0, b"")):
            time.sleep(max(0, send_time - time.monotonic()))
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def run_proxy(listener):
    while True:
        inbound, _ = listener.accept()
        try:
            outbound = socket.create_connection(("127.0.0.1", BASE_PORT + 3))
        except OSError:
            inbound.close()
            continue
        for source, destination in ((inbound, outbound), (outbound, inbound)):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            chunks = queue.Queue()
            start_thread(receive_chunks, source, chunks)
            start_thread(send_chunks, chunks, destination)


def run_writes(client, is_keyed):
    outcomes, durations_ms = [], []
    for index in range(8):
        request = Request().increment_field(f"player:{index}", "coins", 1)
        if is_keyed:
            request.set_idempotency_key(f"order:{time.monotonic()}")
        start_time = time.monotonic()
        outcomes.append(try_execute(client.open_session(), request))
        durations_ms.append(round(1000 * (time.monotonic() - start_time)))
    return count_outcomes(outcomes), durations_ms


with ClockCluster(3, 3, memory_bytes="512MiB") as cluster:
    start_thread(run_proxy, socket.create_server(("127.0.0.1", PROXY_PORT)))
    for node_id, offset_ms in ((2, SKEW_MS), (3, SKEW_MS // 2)):
        shim_path = cluster.directory / f"skew-{node_id}.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-D_GNU_SOURCE", f"-DOFFSET_NS={offset_ms * 10**6}"]
            + ["-o", shim_path, "-xc", "-", "-ldl"],
            input=SKEW_SHIM_SOURCE.encode(),
            check=True,
        )
        cluster.command_prefixes[node_id] = ["env", f"LD_PRELOAD={shim_path}"]
    direct_config, cluster.config = cluster.config, cluster.directory / "proxied.toml"
    cluster.config.write_text(
        direct_config.read_text().replace(f':{BASE_PORT + 3}"', f':{PROXY_PORT}"')
    )
    cluster.start_nodes(1, 2)
    cluster.config = direct_config
    cluster.start_nodes(3)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    cluster.require_command("shard", "transfer", 0, 1)
    with Client(cluster.config, default_timeout=2) as client:
        assert run_writes(client, is_keyed=True)[0] == {"ok": 8}
        while delay_seconds < DELAY_SECONDS:
            delay_seconds += 0.02
            client.open_session().execute_request(Request().set_field("load", "field", 1))
            time.sleep(0.05)
        time.sleep(DELAY_SECONDS)
        plain_result = run_writes(client, is_keyed=False)
        keyed_result = run_writes(client, is_keyed=True)
    assert plain_result[0] == {"ok": 8} and cluster.get_leader() == 1, plain_result
    print(cluster.run_command("status").stdout)
    report_result(
        keyed_result[0] == {"ok": 8},
        f"outcomes and durations in ms: plain {plain_result}; keyed {keyed_result}",
    )
