"""A subscription misses a write that follows its `subscribed`, and gets no `gap`.

Promise (docs/changes.md): after `subscribed`, every write that commits later follows.

Steps, with one node, and a subscriber behind a proxy that delays its requests by 300 ms:
1. Subscribe to 300 keys of one shard, which take two updates to resume. Cut the connection.
2. Close the subscription to the first key while the first update is in transit.
3. Subscribe to that key again while the second update is in transit, and wait for `subscribed`.
4. Another client writes "first" to the key, and 2 s later "second".

Expected: both writes are notified. Got: only "second".
--control subscribes to 200 keys, which take one update.
"""

import contextlib
import socket
import threading
import time

from gateway_support import IS_CONTROL, is_listening
from report_support import BASE_PORT, Client, FaultCluster, Request, report_result, wait_until
from tandemkv import NotificationKind

LISTEN_PORT = BASE_PORT + 70
KEYS = [f"room:{index:03}" for index in range(200 if IS_CONTROL else 300)]
last_key_sent = threading.Event()
subscriber_sockets = []
request_delay_seconds = 0  # Of new connections.


def forward_bytes(source, target, delay_seconds):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            if KEYS[-1].encode() in data and delay_seconds:
                last_key_sent.set()
            time.sleep(delay_seconds)
            target.sendall(data)


def run_proxy(listener):
    while True:
        client_socket = listener.accept()[0]
        node_socket = socket.create_connection(("127.0.0.1", LISTEN_PORT))
        if request_delay_seconds:
            subscriber_sockets.extend((client_socket, node_socket))
        for arguments in ((client_socket, node_socket, request_delay_seconds),
                          (node_socket, client_socket, 0)):
            threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


def subscribe_keys(keys):
    subscriptions = [subscriber.subscribe_key(key) for key in keys]
    for subscription in subscriptions:
        assert subscription.take_notification(20).kind == NotificationKind.SUBSCRIBED
    return subscriptions


with FaultCluster(1, 1) as cluster:
    cluster.spawn_process(
        1, "server", "--node-id", 1, "--data-directory", cluster.get_data_directory(1),
        "--runtime-directory", cluster.get_runtime_directory(1),
        "--listen-address", f"127.0.0.1:{LISTEN_PORT}")
    assert wait_until(lambda: is_listening(LISTEN_PORT), 20)
    threading.Thread(target=run_proxy, args=(socket.create_server(("127.0.0.1", BASE_PORT + 1)),),
                     daemon=True).start()
    cluster.require_command("cluster", "create")
    cluster.require_health()
    session = Client(cluster.config).open_session()
    session.execute_request(Request().set_field(KEYS[0], "message", "initial"))
    request_delay_seconds = 0.3
    with Client(cluster.config) as subscriber:
        subscriptions = subscribe_keys(KEYS)
        last_key_sent.clear()
        for connection in list(subscriber_sockets):
            connection.shutdown(socket.SHUT_RDWR)
        time.sleep(0.15)
        subscriptions[0].close()
        assert last_key_sent.wait(10)
        [subscription] = subscribe_keys(KEYS[:1])
        for message in "first", "second":
            session.execute_request(Request().set_field(KEYS[0], "message", message))
            time.sleep(2)
        notified = []
        with contextlib.suppress(TimeoutError):
            while notification := subscription.take_notification(1):
                notified += [change.value for change in notification.changes] or [notification.kind]
    report_result(notified == [b"first", b"second"] or NotificationKind.GAP in notified,
                  f"notified: {notified}")
