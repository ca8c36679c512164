"""The gateway's memory is bounded, and no client is closed or starved for that."""

import contextlib
import pathlib
import re
import select
import signal
import socket
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster_fixtures import reserve_ports
from cutting_proxy import proxy_first_node
from gateway_process import start_gateway
from resp_connection import NULL_ARRAY, RespConnection, encode_command
from stock_client import wait_until
from test_security import make_tls_context

MEBIBYTE = 2**20
VALUE = bytes(range(256)) * (8 * MEBIBYTE // 256)
CLUSTER_OPTIONS = ["--nodes", "1", "--shards", "4", "--set", "settings.memory_bytes=512MiB"]


@pytest.fixture(scope="module")
def cluster(make_cluster):
    return make_cluster(*CLUSTER_OPTIONS)


def count_spill_files(gateway):
    paths = pathlib.Path(f"/proc/{gateway.process.pid}/fd").iterdir()
    return sum("tandemkv-output-" in str(path.resolve()) for path in paths)


@pytest.mark.parametrize("uses_tls", [False, True])
def test_replies_to_clients_that_do_not_read_leave_memory_and_arrive_whole(make_cluster, uses_tls):
    cluster = make_cluster(*CLUSTER_OPTIONS, *(["--tls"] if uses_tls else []))
    credentials = cluster.directory / "credentials" / "client"
    context = make_tls_context(credentials, credentials) if uses_tls else None
    with start_gateway(cluster) as gateway, contextlib.ExitStack() as stack:
        reader, *stalled = [stack.enter_context(RespConnection(gateway.port, context))
                            for _ in range(13)]
        assert reader.run_command(["SET", "save", VALUE]) == "OK"
        for connection in stalled:
            connection.send_commands("GET save", "INCR count", "GET save")
            socket.socket.recv(connection.socket, 1, socket.MSG_PEEK)
            assert reader.run_command("GET save") == VALUE

        assert count_spill_files(gateway) >= 4
        for connection in stalled:
            replies = [connection.read_reply() for _ in range(3)]
            assert replies[0] == replies[2] == VALUE
        assert reader.run_command("GET count") == b"12"
        assert count_spill_files(gateway) == 0


def test_concurrent_commands_of_unannounced_size_all_finish(gateway):
    def run_command(_):
        with RespConnection(gateway.port) as connection:
            return connection.run_command(["ECHO", *(VALUE[:2**power] for power in range(12, 24))])

    with ThreadPoolExecutor(12) as executor:
        for reply in executor.map(run_command, range(12)):
            assert "wrong number of arguments" in reply


def test_clients_that_send_a_whole_pipeline_before_reading_all_finish(make_cluster):
    # The node has room for four replies at once, so it refuses no read.
    cluster = make_cluster("--nodes", "1", "--shards", "4", "--set", "settings.memory_bytes=4GiB")
    with (start_gateway(cluster, "--memory-bytes", "512MiB") as gateway,
          contextlib.ExitStack() as stack):
        clients = [stack.enter_context(RespConnection(gateway.port)) for _ in range(4)]
        assert clients[0].run_command(["SET", "save", VALUE]) == "OK"
        for client in clients:
            client.send_commands(*["GET save"] * 4)
        wait_until(lambda: count_spill_files(gateway) > 0)
        for client in clients:
            for _ in range(24):
                client.send_commands(["SET", "copy", VALUE[:MEBIBYTE]])
        for client in clients:
            assert [client.read_reply() for _ in range(28)] == [VALUE] * 4 + ["OK"] * 24


def test_names_of_a_hash_that_exceeds_a_reply_can_be_read(connection):
    for index in range(5):
        assert connection.run_command(["HSET", "saves", index, VALUE]) == 1
    connection.run_command("APPLY APPEND saves log 2 line")
    assert connection.run_command("HKEYS saves") == [b"0", b"1", b"2", b"3", b"4", b"log"]


def test_open_transactions_share_a_limit_that_spares_small_ones(gateway, connection):
    large_write = ["SET", "save", VALUE]
    with contextlib.ExitStack() as stack:
        holders = [stack.enter_context(RespConnection(gateway.port)) for _ in range(4)]
        for holder in holders:
            assert holder.run_pipeline("MULTI", large_write) == ["OK", "QUEUED"]
        with RespConnection(gateway.port) as refused:
            replies = refused.run_pipeline("MULTI", large_write, "EXEC", "SET reward 1")
        assert [reply.split()[0] for reply in replies] == ["OK", "OOM", "EXECABORT", "ABORTED"]
        assert connection.run_command("EXISTS reward") == 0
        assert connection.run_pipeline("MULTI", "SET small 1", "EXEC")[2] == ["OK"]
        holders[0].run_command("DISCARD")
        assert connection.run_pipeline("MULTI", large_write, "EXEC")[2] == ["OK"]


def measure_socket_mebibytes(port):
    listing = subprocess.check_output(["ss", "-tm", f"sport = :{port}"], text=True)
    return sum(int(received) + int(queued) for received, queued
               in re.findall(r"skmem:\(r(\d+),.*?,w(\d+),", listing)) / MEBIBYTE


@pytest.mark.parametrize("connection_count, closes_connections", [(200, False), (800, True)])
def test_socket_buffers_stay_within_their_share(cluster, connection_count, closes_connections):
    def is_answered(connection):
        with contextlib.suppress(ConnectionError):
            return connection.read_reply() == value
        return False

    value = VALUE[:MEBIBYTE // 2]
    with start_gateway(cluster) as gateway, contextlib.ExitStack() as stack:
        reader, *stalled = [stack.enter_context(RespConnection(gateway.port))
                            for _ in range(connection_count + 1)]
        assert reader.run_command(["SET", "save", value]) == "OK"
        for connection in stalled:
            connection.send_commands(*["GET save", "PING"] * (1 if closes_connections else 4))
            with contextlib.suppress(ConnectionError):
                connection.socket.recv(1, socket.MSG_PEEK)
        # The gateway no longer reads most of them. It would close one with half a command.
        for connection in stalled:
            with contextlib.suppress(ConnectionError):
                connection.send_commands(["ECHO", value[:MEBIBYTE // 4]])

        wait_until(lambda: reader.run_command("GET save") == value
                   and measure_socket_mebibytes(gateway.port) <= 512 / 4, timeout_seconds=10)
        answered_count = sum(map(is_answered, stalled))
    assert answered_count >= 200
    assert (answered_count < connection_count) == closes_connections


def test_set_combinations_count_toward_the_memory_of_transactions(cluster):
    with (start_gateway(cluster) as gateway, contextlib.ExitStack() as stack,
          RespConnection(gateway.port) as connection):
        for first in range(0, 2000, 500):
            connection.run_command(
                ["SADD", "members", *(b"%02000d" % index for index in range(first, first + 500))])
        for _ in range(100):
            holder = stack.enter_context(RespConnection(gateway.port))
            if holder.run_pipeline("MULTI", ["SET", "save", VALUE])[-1] != "QUEUED":
                break
        assert str(connection.run_command("SDIFF members members")).startswith("OOM")


def test_pages_and_samples_count_toward_the_memory_of_transactions(cluster):
    names = [b"%01000d" % index for index in range(2000)]
    with (start_gateway(cluster) as gateway, contextlib.ExitStack() as stack,
          RespConnection(gateway.port) as connection):
        connection.run_pipeline(
            "SELECT 2", ["SADD", "names", *names],
            ["MSET", *(word for name in names[:500] for word in (name, 1))])
        connection.run_command(["HSET", "saves", *(
            word for index in range(6) for word in (index, VALUE[:100_000]))])
        assert len(connection.run_command("SSCAN names 0 COUNT 1000")[1]) == 1000
        for _ in range(100):
            holder = stack.enter_context(RespConnection(gateway.port))
            if holder.run_pipeline("MULTI", ["SET", "save", VALUE])[-1] != "QUEUED":
                break
        cursor, members = b"0", []
        while cursor != b"0" or not members:
            cursor, page = connection.run_command(["SSCAN", "names", cursor, "COUNT", 1000])
            assert len(page) < 1000 or cursor == b"0"
            members += page
        assert members == names
        assert connection.run_command("HSCAN saves 0 COUNT 5")[1] == [b"0", VALUE[:100_000]]
        for command in ("SRANDMEMBER names 1000", "SCAN 0 COUNT 1000"):
            assert str(connection.run_command(command)).startswith("OOM")


def test_keys_of_blocked_pops_count_toward_the_memory_of_connections(cluster):
    command = ["BLPOP", *(b"%0900dq" % index for index in range(20)), 0]
    with (start_gateway(cluster, "--memory-bytes", "512MiB") as gateway,
          contextlib.ExitStack() as stack):
        # The reservations of about 650 of these fill that memory.
        clients = [stack.enter_context(RespConnection(gateway.port)) for _ in range(700)]
        for client in clients:
            client.send_commands(command)
        sockets = select.select([client.socket for client in clients], [], [], 120)[0]
        assert sockets[0].recv(100).startswith(b"-OOM the gateway's memory for connections")


def test_commands_behind_a_blocked_pop_do_not_stop_a_large_push(cluster, key):
    value = VALUE[:6 * MEBIBYTE]
    with (start_gateway(cluster, "--memory-bytes", "512MiB") as gateway,
          RespConnection(gateway.port) as consumer, RespConnection(gateway.port) as producer):
        # Together they exceed the 16 MiB for queued commands, of which the first takes under half.
        consumer.send_commands(f"BLPOP {key} 0", ["SET", f"{key}:1", value],
                               ["MSET", f"{key}:2", value, f"{key}:3", value])
        for _ in range(1000):  # Each is an iteration of the gateway, which reads them meanwhile.
            producer.run_command("PING")
        assert producer.run_command(["RPUSH", f"{key}:other", VALUE[:MEBIBYTE]]) == 1
        assert consumer.read_reply().startswith("TRYAGAIN overloaded: the gateway needs")
        assert all(consumer.read_reply().startswith("ABORTED") for _ in range(2))


def test_commands_behind_pops_with_short_timeouts_do_not_stop_a_large_push(cluster, key):
    value = VALUE[:6 * MEBIBYTE]
    commands = [*[f"BLPOP {key} 0.5"] * 400, ["SET", f"{key}:1", value],
                ["MSET", f"{key}:2", value, f"{key}:3", value]]
    with (start_gateway(cluster, "--memory-bytes", "512MiB") as gateway,
          RespConnection(gateway.port) as consumer, RespConnection(gateway.port) as producer):
        consumer.send_commands(*commands)
        for _ in range(1000):
            producer.run_command("PING")
        assert producer.run_command(["RPUSH", f"{key}:other", VALUE[:MEBIBYTE]]) == 1
        replies = [consumer.read_reply() for _ in commands]
        errors = [reply.split()[0] for reply in replies if reply != NULL_ARRAY]
        assert errors == ["TRYAGAIN", *["ABORTED"] * (len(errors) - 1)]


def test_writes_of_other_connections_fail_no_blocked_pop(make_cluster):
    cluster = make_cluster("--nodes", "2", "--shards", "2", "--set", "replica_count=1")
    with (start_gateway(cluster, "--memory-bytes", "512MiB") as gateway,
          contextlib.ExitStack() as stack):
        consumer, producer, waiter, *writers = (
            stack.enter_context(RespConnection(gateway.port)) for _ in range(6))
        consumer.send_commands("BLPOP {0}jobs 0", ["SET", "{0}result", VALUE[:8000]])
        cluster.signal_nodes(signal.SIGSTOP, 2)
        stack.callback(cluster.signal_nodes, signal.SIGCONT, 2)
        # These wait for the paused node, and fill the 16 MiB for queued commands.
        for writer in writers:
            writer.send_commands(["SET", "{2}save", VALUE[:6 * MEBIBYTE]])
        for _ in range(1000):
            producer.run_command("PING")
        waiter.socket.sendall(encode_command("SET", "{2}save", VALUE[:MEBIBYTE])[:8000])
        waiter.socket.sendall(VALUE[:30000])
        assert not select.select([consumer.socket], [], [], 3)[0]  # Three checks of the pop.
        assert producer.run_command("RPUSH {0}jobs job") == 1
        assert consumer.read_reply() == [b"{0}jobs", b"job"]


@pytest.fixture(scope="module")
def save_keys(cluster):
    """Their values total 96 MiB, on all shards."""
    keys = [f"save:{index}" for index in range(96)]
    with start_gateway(cluster) as gateway, RespConnection(gateway.port) as connection:
        for save_key in keys:
            assert connection.run_command(["SET", save_key, VALUE[:MEBIBYTE]]) == "OK"
    return keys


@pytest.mark.parametrize("first_commands", [[], ["APPLY ID order"], ["SINTER empty"]],
                         ids=["plain", "keyed", "procedure"])
def test_block_whose_results_exceed_their_memory_has_no_effect(cluster, save_keys, key,
                                                               first_commands):
    with start_gateway(cluster) as gateway:
        with RespConnection(gateway.port) as connection:
            reply = connection.run_pipeline("MULTI", *first_commands, f"INCR {key}",
                                            *(f"GET {name}" for name in save_keys), "EXEC")[-1]
        assert isinstance(reply, str) and "memory for" in reply
        with RespConnection(gateway.port) as connection:
            assert connection.run_command(f"EXISTS {key}") == 0
            replies = connection.run_pipeline("MULTI", f"INCR {key}",
                                              *(f"GET {name}" for name in save_keys[:8]), "EXEC")
            assert replies[-1] == [1, *[VALUE[:MEBIBYTE]] * 8]


@pytest.mark.parametrize("command", [
    "MGET " + " ".join(f"save:{index}" for index in range(8)),
    ["EVAL", "return #redis.call('GET', KEYS[1])", 1, "save:0"],
    ["EVAL", "return redis.call('LREM', KEYS[1], 0, ARGV[1])", 1, "list", "x" * 200_000],
], ids=["strong_read", "reply_of_script", "preview"])
def test_held_data_counts_toward_the_memory_of_transactions(cluster, save_keys, command):
    with (start_gateway(cluster) as gateway, contextlib.ExitStack() as stack,
          RespConnection(gateway.port) as connection):
        for _ in range(100):
            holder = stack.enter_context(RespConnection(gateway.port))
            if holder.run_pipeline("MULTI", ["SET", "save", VALUE])[-1] != "QUEUED":
                break
        assert "memory for" in str(connection.run_command(command))[:200]


def test_copy_of_a_waiting_rename_counts_toward_the_memory_of_transactions(cluster):
    address = f"127.0.0.1:{reserve_ports(1)}"
    with (proxy_first_node(cluster) as (proxy, proxied_cluster),
          start_gateway(proxied_cluster, "--metrics-address", address,
                        "--timeout-ms", "60000") as gateway,
          RespConnection(gateway.port) as connection):
        assert connection.run_command(["SET", "upload", b"x" * MEBIBYTE]) == "OK"
        proxy.delay_requests_from(b"\x14\x06upload")  # DeleteRecord, and the length of its key.
        connection.send_commands("RENAME upload renamed")
        wait_until(lambda: proxy.delayed_requests)
        with urllib.request.urlopen(f"http://{address}/metrics") as page:
            match = re.search(rb'memory_pool_bytes\S*pool="transactions"\S* (\S+)', page.read())
        proxy.release_requests()
        assert connection.read_reply() == "OK"
        assert float(match[1]) >= MEBIBYTE


def test_results_of_a_keyed_block_with_publish_count_toward_the_memory_of_transactions(
        make_cluster):
    # With one shard, the block has no partial results that could be refused first.
    cluster = make_cluster("--nodes", "1", "--shards", "1", "--set", "settings.memory_bytes=512MiB")
    value = VALUE[:MEBIBYTE]
    block = ["MULTI", "APPLY ID report", "INCR reports", "GET report", "PUBLISH news 1", "EXEC"]
    with start_gateway(cluster) as gateway, RespConnection(gateway.port) as connection:
        assert connection.run_command(["SET", "report", value]) == "OK"
        with contextlib.ExitStack() as stack:
            *holders, publisher = [stack.enter_context(RespConnection(gateway.port))
                                   for _ in range(5)]
            for holder in holders:
                assert holder.run_pipeline("MULTI", ["SET", "save", VALUE])[-1] == "QUEUED"
            assert publisher.run_command("APPLY ID small PUBLISH news 1") == 0
            assert str(publisher.run_pipeline(*block)[-1])[:100].startswith("INDETERMINATE")
            holders[0].run_command("DISCARD")
        assert connection.run_pipeline(*block)[-1] == [[], 1, value, 0]


def test_clients_that_do_not_read_stop_no_other_client(cluster, key, monkeypatch, tmp_path):
    """Their replies fill the 64 MiB for replies, and no file can take them."""
    monkeypatch.setenv("TMPDIR", str(tmp_path / "absent"))
    with (start_gateway(cluster, "--memory-bytes", "512MiB") as gateway,
          contextlib.ExitStack() as stack):
        reader, *stuck = (stack.enter_context(RespConnection(gateway.port)) for _ in range(12))
        reader.run_command(["SET", key, "x" * 1_000_000])
        for client in stuck:
            client.send_commands(*[f"GET {key}"] * 40)
        wait_until(lambda: len(reader.run_command(f"GET {key}")) == 1_000_000
                   and reader.get_info_count("connected_clients") <= len(stuck))
