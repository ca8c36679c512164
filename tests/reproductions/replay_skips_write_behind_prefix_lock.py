"""The crash of one leader loses an acknowledged strong write that follows `delete-prefix`.

Promise: an acknowledged strong write survives the crash of a minority.
Trigger: `tandemkv delete-prefix event:` commits its transaction on several shards. One leader's
links to its followers fail just before that decision arrives. A client then pays into a wallet and
writes a new record with the prefix, and completes on the fast path. The leader crashes. A proxy in
front of the command only finds that moment: it changes and drops nothing. `restore --prefix` takes
the same lock.
Expected: the write fails, or it survives.
Cause: the lock of RequireKeyPrefixVersion covers every key with the prefix (K4), but
Executor::execute_decision (src/shard/request/executor.cc) marks only the records that the lock
names as pending. So a write to any other such key is fast while the decision is pending (S2). The
failover loses the decision, and Replay::must_execute (src/shard/recovery/replay.cc) skips the
write, since it conflicts with the restored lock.
--control lets the links fail 200 ms after the decision, which has then committed.
"""

import socket
import struct
import subprocess
import threading
import time

from partition_support import RoutedCluster  # Restarts the script in private namespaces.

from protocol_support import IS_CONTROL, execute_request, find_key, get_leaders
from report_support import BASE_PORT, BINARY, Client, Request, TandemKVError, report_result
from wire_support import REQUEST_TYPE

SHARD_COUNT = 5
TRIAL_COUNT = 3
COMMIT_KIND = 10
SHARD = 0


class DecisionProxy:
    """Forwards frames unchanged. Calls handle_decision(send_frame) for a commit on SHARD."""

    def __init__(self, listen_port, target_address):
        host, port = target_address.split(":")
        self.target = (host, int(port))
        self.handle_decision = None
        self.listener = socket.create_server(("127.0.0.1", listen_port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            command_socket, _ = self.listener.accept()
            try:
                node_socket = socket.create_connection(self.target)
            except OSError:
                command_socket.close()
                continue
            for sockets in ((command_socket, node_socket), (node_socket, command_socket)):
                sockets[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_frames, args=sockets, daemon=True).start()

    def copy_frames(self, source, destination):
        stream = source.makefile("rb")
        try:
            while len(header := stream.read(4)) == 4:
                frame = header + stream.read(struct.unpack("<I", header)[0])
                if frame[4:7] == bytes([REQUEST_TYPE, COMMIT_KIND, SHARD]) and self.handle_decision:
                    handle_decision, self.handle_decision = self.handle_decision, None
                    handle_decision(lambda: destination.sendall(frame))
                else:
                    destination.sendall(frame)
            destination.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def run_trial(cluster, proxies, proxy_config, prefix):
    """Returns True if an acknowledged write was lost, or None if the write failed."""
    new_key = find_key(f"{prefix}new", SHARD, SHARD_COUNT)
    # Outside the prefix, so no repeat of the deletion can explain its absence.
    wallet_key = find_key(f"wallet-{prefix}", SHARD, SHARD_COUNT)
    with Client(cluster.config, default_timeout=10) as client:
        session = client.open_session()
        for shard in range(SHARD_COUNT):
            old_key = find_key(f"{prefix}old", shard, SHARD_COUNT)
            session.execute_request(Request().set_field(old_key, "coins", 1))
        session.execute_request(Request().get_field(new_key, "coins"))
        leader_id = get_leaders(cluster)[SHARD]
        has_failed_links = threading.Event()

        def fail_links():
            cluster.network.drop_packets([leader_id], set(cluster.founder_ids) - {leader_id})
            has_failed_links.set()

        def handle_decision(send_frame):
            if IS_CONTROL:
                threading.Timer(0.2, fail_links).start()
            else:
                fail_links()
            send_frame()

        proxies[leader_id].handle_decision = handle_decision
        command = subprocess.Popen(
            [BINARY, "delete-prefix", prefix, "--config", proxy_config],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        cluster.child_processes.append(command)
        assert has_failed_links.wait(20), "the command sent no commit decision"
        time.sleep(0.05)
        write = Request().increment_field(wallet_key, "coins", 100).set_field(new_key, "paid", 1)
        reply = execute_request(session, write)
        cluster.stop_nodes(leader_id)
        exit_status = command.wait(30)
        time.sleep(2)
        read = Request().get_field(wallet_key, "coins")
        coins = client.open_session().execute_request(read).results[0].get_integer()
    cluster.network.heal_links()
    cluster.start_nodes(leader_id)
    cluster.require_health()
    if isinstance(reply, TandemKVError):
        print(f"{prefix} the write failed with {reply!r:.100}")
        return None
    print(
        f"{prefix} delete-prefix exited with {exit_status}; the write returned "
        f"{reply.results[0].get_integer()} with fast={reply.used_fast_path}; then coins={coins}"
    )
    return coins != 100


with RoutedCluster(5, 5, shard_count=SHARD_COUNT, is_on_tmpfs=True) as cluster:
    cluster.start_cluster()
    proxies, config_text = {}, cluster.config.read_text()
    for node_id, address in cluster.addresses.items():
        proxies[node_id] = DecisionProxy(BASE_PORT + 70 + node_id, address)
        config_text = config_text.replace(address, f"127.0.0.1:{BASE_PORT + 70 + node_id}")
    proxy_config = cluster.directory / "proxy.toml"
    config_text = config_text.replace("[settings]", "[settings]\ndatagram_clients = false")
    proxy_config.write_text(config_text)
    outcomes = [
        run_trial(cluster, proxies, proxy_config, f"event{trial}:") for trial in range(TRIAL_COUNT)
    ]
    lost_count, acknowledged_count = outcomes.count(True), TRIAL_COUNT - outcomes.count(None)
    report_result(
        lost_count == 0,
        f"{lost_count} of {acknowledged_count} acknowledged strong writes were lost",
    )
