"""A resend with an idempotency key has no effect, and a new write is never taken for one."""

import contextlib
import os
import resource
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster_fixtures import reserve_ports
from cutting_proxy import CuttingProxy
from gateway_process import start_gateway
from resp_connection import RespConnection, encode_command
from stock_client import is_error, make_redis_py, open_stock_client, wait_until


@pytest.fixture
def proxy(default_gateway):
    with CuttingProxy(default_gateway.port) as opened:
        yield opened


@pytest.fixture
def run_commands(library, proxy):
    with open_stock_client(library, proxy.port) as function:
        function("PING")
        yield function


def run_with_resend(library, run_commands, commands, cut_connection):
    """Calls cut_connection while commands run. node-redis leaves the resend to its caller."""
    with ThreadPoolExecutor() as pool:
        reply = pool.submit(run_commands, *commands)
        cut_connection()
    assert is_error(reply.result()) == (library == "node-redis"), reply.result()
    return run_commands(*commands) if library == "node-redis" else reply.result()


@pytest.mark.parametrize("commands, expected_reply, expected_fields", [
    (["APPLY ID {0}:1 INCREMENT {0} coins -30"], [-30], [b"coins", b"-30"]),
    (["APPLY ID {0}:1", "HINCRBY {0} coins -30"], [[], -30], [b"coins", b"-30"]),
    (["APPLY ID {0}:1 SET {0} item sword"], ["OK"], []),
    (["HSET {0} item sword", "APPLY ID {{{0}}}:1"], [1, []], []),
])
def test_first_send_that_arrives_after_later_writes_has_no_effect(
        library, proxy, run_commands, connection, key, commands, expected_reply, expected_fields):
    def cut_connection():
        last_word = b"EXEC" if len(commands) > 1 else b"APPLY"
        wait_until(lambda: last_word in b"".join(list(proxy.delayed_requests.values())).upper())
        proxy.delay_requests_from(b"")
        proxy.cut_connections("rst", "open")

    proxy.delay_requests_from(b"\r\n")
    assert run_with_resend(library, run_commands, [command.format(key) for command in commands],
                           cut_connection) == expected_reply
    assert run_commands(f"APPLY ID {key}:2 DELETE {key} item") == ["OK"]

    (first_socket, first_send), = proxy.delayed_requests.items()
    first_socket.sendall(first_send)
    first_socket.shutdown(socket.SHUT_WR)
    with first_socket.makefile("rb") as reader:
        assert b"*%d\r\n" % len(expected_reply) in reader.read()
    assert connection.run_command(f"HGETALL {key}") == expected_fields


@pytest.mark.parametrize("side", ["fin", "rst"])
def test_resend_after_a_lost_reply_does_not_undo_a_later_write(library, proxy, run_commands,
                                                               connection, key, side):
    def cut_connection():
        wait_until(lambda: connection.run_command(f"EXISTS idempotency:v2:{key}:{index}"))
        connection.run_command(f"SET {key} later:{index}")
        proxy.cut_connections(side, side)

    for index, (command, expected_reply) in enumerate([
            (f"SET {key} first", "OK"), (f"GETDEL {key}", "later:0"), (f"DEL {key}", 1),
            (f"PEXPIRE {key} 0", 1)]):
        proxy.drop_replies_after(b"\r\n")
        assert run_with_resend(library, run_commands, [f"APPLY ID {key}:{index}", command],
                               cut_connection) == [[], expected_reply]
        assert connection.run_command(f"GET {key}") == b"later:%d" % index


@pytest.mark.parametrize("field", ["views", "coins"])
def test_at_least_once_runs_a_resend_again_but_charges_no_coins(library, gateway, connection, key,
                                                                field):
    with (CuttingProxy(gateway.port) as proxy, ThreadPoolExecutor() as pool,
          open_stock_client(library, proxy.port) as run_commands):
        run_commands("PING")
        proxy.drop_replies_after(b"HINCRBY")
        reply = pool.submit(run_commands, f"HINCRBY {key} {field} 1")
        wait_until(lambda: proxy.dropped_count > 0)
        proxy.cut_connections()
        reply.result()
    send_count = b"1" if library == "node-redis" else b"2"
    assert connection.run_command(f"HVALS {key}") == ([send_count] if field == "views" else [])


def test_retransmission_of_a_closed_connection_has_no_effect(request, key):
    if "TANDEMKV_TEST_HAS_NAMESPACE" not in os.environ:
        unshare = ["unshare", "--map-root-user", "--net"]
        if subprocess.run([*unshare, "true"], check=False).returncode != 0:
            pytest.skip("user namespaces are unavailable")
        subprocess.run([*unshare, sys.executable, "-m", "pytest", "-p", "cluster_fixtures", "-p",
                        "no:cacheprovider", f"{__file__}::{request.node.name}"], check=True,
                       env=os.environ | {"TANDEMKV_TEST_HAS_NAMESPACE": "1",
                                         "PATH": os.environ["PATH"] + ":/usr/sbin"})
        return
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    client = make_redis_py(request.getfixturevalue("default_gateway").port,
                           single_connection_client=True)
    first_socket = client.connection._sock
    first_socket.settimeout(0.1)
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
        "table ip outage { chain input { type filter hook input priority 0; "
        f"tcp sport {first_socket.getsockname()[1]} drop; }}; }}"))
    purchase = f"APPLY ID {key}:1 INCREMENT {key} coins -30 SET {key} item sword"
    assert client.execute_command(*purchase.split()) == [-30, b"OK"]
    client.execute_command(*f"APPLY ID {key}:2 DELETE {key} item".split())
    assert client.info()["connected_clients"] == 2

    subprocess.run(["nft", "delete", "table", "ip", "outage"], check=True)
    wait_until(lambda: client.info()["connected_clients"] == 1)
    assert client.hgetall(key) == {b"coins": b"-30"}


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_trade_that_is_resent_on_a_used_connection_leaves_one_owner(cluster, connection, key,
                                                                    signal_number):
    def make_trade(seller, buyer):
        return ["MULTI", f"APPLY ID {key}:{seller}:sale", f"HDEL {key}:{seller} item:1",
                f"HSET {key}:{buyer} item:1 sword", "EXEC"]

    status = -signal.SIGKILL if signal_number == signal.SIGKILL else 0
    connection.run_pipeline(*make_trade("shop", "a"))
    with (start_gateway(cluster, expected_status=status, at_least_once=False) as first,
          CuttingProxy(first.port) as proxy, RespConnection(proxy.port) as original):
        proxy.drop_replies_after(b"\r\n")
        original.send_commands(*make_trade("a", "b"))
        wait_until(lambda: proxy.dropped_count == 8)
        first.process.send_signal(signal_number)
        first.process.wait()
    connection.run_pipeline(*make_trade("b", "c"))
    assert connection.run_pipeline(*make_trade("a", "b"))[-1] == [[], 1, 1]
    assert connection.run_pipeline(
        *(f"HEXISTS {key}:{owner} item:1" for owner in "abc")) == [0, 0, 1]


def test_resend_during_an_outage_is_indeterminate(make_cluster):
    cluster = make_cluster("--nodes", "1", "--shards", "1")
    payment = "APPLY ID payment:1 INCREMENT player coins 5"
    with (start_gateway(cluster, "--timeout-ms", "2000") as gateway,
          RespConnection(gateway.port) as connection):
        assert connection.run_command(payment) == [5]
        cluster.signal_nodes(signal.SIGKILL)
        replies = connection.run_pipeline(payment, payment, "INCR plain")
    assert [reply.split()[0] for reply in replies] == ["INDETERMINATE"] * 2 + ["ABORTED"]


@pytest.mark.parametrize("has_key", [False, True])
def test_identical_writes_with_a_connection_for_each_are_applied(library, gateway, default_gateway,
                                                                 key, has_key):
    def increment_views(index):
        commands = [f"APPLY ID {{{key}}}:{index}"] * has_key + [f"GET {key}"] * (index % 10 == 0)
        reply = run_commands(*commands, f"INCR {key}", uses_new_connection=True)
        assert not is_error(reply)
        return reply[-1] if commands else reply

    with (open_stock_client(library, (default_gateway if has_key else gateway).port)
          as run_commands, ThreadPoolExecutor(8) as pool):
        assert sorted(pool.map(increment_views, range(200))) == list(range(1, 201))


def test_write_that_follows_a_read_does_not_refuse_later_connections(library, gateway, key):
    for index in range(3):
        with open_stock_client(library, gateway.port) as run_commands:
            run_commands(f"GET {key}")
            assert run_commands(f"INCR {key}") == index + 1


def test_restart_under_thousands_of_identical_writes_refuses_none(library, cluster, key):
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    port = reserve_ports(1)
    with contextlib.ExitStack() as stack:
        first = stack.enter_context(
            start_gateway(cluster, port=port, expected_status=-signal.SIGKILL))
        run_commands = stack.enter_context(open_stock_client(library, port))
        connections = [stack.enter_context(RespConnection(port)) for _ in range(3000)]
        for connection in connections:
            connection.send_commands(f"INCR {key}")
        assert {connection.read_reply() for connection in connections} == set(range(1, 3001))
        first.process.kill()
        first.process.wait()

        with start_gateway(cluster, port=port), ThreadPoolExecutor(20) as pool:
            wait_until(lambda: run_commands("PING") == "PONG")
            assert set(pool.map(run_commands, [f"INCR {key}"] * 500)) == set(range(3001, 3501))


def test_unavailable_shard_fails_only_its_own_writes(library, make_cluster):
    cluster = make_cluster("--nodes", "2", "--shards", "2", "--set", "replica_count=1")
    keys = ["{0}", "{2}"]  # One of each shard.
    written_keys = []
    with start_gateway(cluster, "--timeout-ms", "2000") as gateway:
        for node_id in (1, 2):
            cluster.signal_nodes(signal.SIGKILL, node_id)
            with open_stock_client(library, gateway.port) as run_commands:
                written_keys += [key for key in keys
                                 if run_commands(f"INCR {key}", uses_new_connection=True) == 1]
            cluster.start_nodes()
    assert sorted(written_keys) == keys


def test_client_that_is_slow_to_read_keeps_its_connection(merging_gateway, key):
    value = b"v" * 2**23
    write_count = 600_000
    with (RespConnection(merging_gateway.port) as connection,
          RespConnection(merging_gateway.port) as loader):
        connection.run_command(["SET", f"{key}:large", value])
        loader.socket.settimeout(300)
        connection.send_commands(*[f"GET {key}:large"] * 2, f"INCR {key}")
        resume_time = time.monotonic() + 15
        loader.socket.sendall(b"".join(
            encode_command("SET", "slow:last", index) for index in range(write_count)))
        time.sleep(max(resume_time - time.monotonic(), 0))
        assert loader.reader.read(5 * write_count) == b"+OK\r\n" * write_count
        assert [connection.read_reply() for _ in range(3)] == [value, value, 1]
        assert connection.run_command("GET slow:last") == b"%d" % (write_count - 1)
