"""A link's delay that jumps beyond failure_timeout causes elections, although no packet is lost.

Promise (docs/guarantees.md, Fault suite): slow links and overload cause no election.
Steps: three idle nodes are reached through proxies. For 4 s, the proxies deliver all bytes 1 s
late, as behind a queue that a burst has filled between two heartbeats.
Expected: no election. Got: the links go down, and every shard elects a leader.
--control raises the delay to the same value within 10 s, so that heartbeats measure it first.
"""

import queue
import socket
import threading
import time

from bench_support import sum_terms
from protocol_support import IS_CONTROL, NodeProxy
from report_support import BASE_PORT, FaultCluster, report_result

MAX_DELAY_SECONDS = 1
LISTEN_PORT = BASE_PORT + 50


class DelayingProxy(NodeProxy):
    delay_seconds = 0

    def copy_bytes(self, source, destination, flag_name):
        chunks = queue.SimpleQueue()
        threading.Thread(target=self.send_chunks, args=(chunks, destination), daemon=True).start()
        try:
            while data := source.recv(1 << 16):
                chunks.put((time.monotonic() + self.delay_seconds, data))
        except OSError:
            pass
        chunks.put(None)

    def send_chunks(self, chunks, destination):
        try:
            for due_time, data in iter(chunks.get, None):
                time.sleep(max(0, due_time - time.monotonic()))
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


class ProxiedCluster(FaultCluster):
    def spawn_process(self, process_name, *arguments, **options):
        return super().spawn_process(process_name, *arguments, "--listen-address",
                                     f"127.0.0.1:{LISTEN_PORT + process_name}", **options)


with ProxiedCluster(node_count=3, shard_count=3) as cluster:
    proxies = [DelayingProxy(BASE_PORT + node_id, LISTEN_PORT + node_id)
               for node_id in cluster.founder_ids]
    cluster.start_cluster()
    initial_term_sum = sum_terms(cluster)
    step_count = 100 if IS_CONTROL else 1
    for step in range(1, step_count + 1):
        DelayingProxy.delay_seconds = MAX_DELAY_SECONDS * step / step_count
        time.sleep(0.1)
    time.sleep(4)
    DelayingProxy.delay_seconds = 0
    cluster.require_health()
    election_count = sum_terms(cluster) - initial_term_sum
report_result(election_count == 0, f"election_count={election_count}")
