"""A resent write gets an error, and a new write that looks the same does not."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from cutting_proxy import CuttingProxy
from gateway_process import start_gateway
from increment_load import make_redis_py, wait_until
from resp_connection import RespConnection, encode_command
from test_stock_clients import run_program


def connect_as(library, port):
    connection = RespConnection(port)
    assert connection.run_command(["CLIENT", "SETINFO", "LIB-NAME", library]) == "OK"
    return connection


def lose_replies(proxy, connection, commands, line_count):
    """Returns once the proxy has dropped line_count lines of the replies to commands."""
    proxy.drop_replies_after(b"\r\n")
    connection.send_commands(*commands)
    wait_until(lambda: proxy.dropped_count >= line_count)


@pytest.fixture
def key(request):
    return request.node.name.replace(" ", "_")


@pytest.fixture
def proxy(gateway):
    with CuttingProxy(gateway.port) as opened:
        yield opened


@pytest.mark.parametrize("side", ["fin", "rst"])
@pytest.mark.parametrize("command, later_write, read", [
    ("GETDEL {}", "SET {} later", "GET {}"),
    ("SET {} first", "SET {} later", "GET {}"),
    ("SET {} first NX", "SET {} later", "GET {}"),
    ("DEL {}", "SET {} later", "GET {}"),
    ("HDEL {} sword", "HSET {} sword later", "HGET {} sword"),
    ("CAUSAL HSET {} sword first", "HSET {} sword later", "HGET {} sword"),
])
def test_resend_does_not_undo_a_later_write(proxy, connection, key, side, command, later_write,
                                            read):
    client = make_redis_py(proxy.port)
    client.ping()
    proxy.drop_replies_after(b"\r\n")
    with ThreadPoolExecutor() as pool:
        reply = pool.submit(client.execute_command, *command.format(key).split())
        wait_until(lambda: proxy.dropped_count > 0)
        connection.run_command(later_write.format(key))
        proxy.cut_connections(side, side)
        with pytest.raises(redis.ResponseError, match="RESENT"):
            reply.result()
    assert connection.run_command(read.format(key)) == b"later"
    client.execute_command(*command.format(key).split())


@pytest.mark.parametrize("options", [[], ["--require-idempotency-key"]])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_resent_trade_leaves_one_owner(cluster, connection, key, options, signal_number):
    seller, buyer, third = (f"{key}:{name}" for name in "abc")
    status = -signal.SIGKILL if signal_number == signal.SIGKILL else 0
    with (start_gateway(cluster, *options, expected_status=status) as first,
          start_gateway(cluster, *options) as second, CuttingProxy(first.port) as proxy,
          connect_as("redis-py", proxy.port) as original):
        trade = ["MULTI", f"HDEL {seller} sword", f"HSET {buyer} sword 1", "EXEC"]
        connection.run_command(f"HSET {seller} sword 1")
        lose_replies(proxy, original, trade, 6)
        time.sleep(0.5)  # The gateway now takes the replies to be delivered.
        first.process.send_signal(signal_number)
        first.process.wait()
        connection.run_pipeline("MULTI", f"HDEL {buyer} sword", f"HSET {third} sword 1", "EXEC")
        with connect_as("redis-py", second.port) as successor:
            assert successor.run_pipeline(*trade)[-1].startswith("RESENT")
    assert connection.run_pipeline(
        *(f"HEXISTS {owner} sword" for owner in (seller, buyer, third))) == [0, 0, 1]


@pytest.mark.parametrize("library, first_resent_index", [("redis-py", 0), ("ioredis", 1234)])
@pytest.mark.parametrize("field_count", [1, 5000])
def test_long_pipeline_is_resent_to_another_gateway(cluster, proxy, connection, key, library,
                                                    first_resent_index, field_count):
    commands = [f"HINCRBY {key} {index % field_count} 1" for index in range(5000)]
    with connect_as(library, proxy.port) as original:
        # The gateway answers the first part before the second arrives.
        lose_replies(proxy, original, commands[:100], 100)
        lose_replies(proxy, original, commands[100:], 4900)
        proxy.cut_connections("rst", "rst")
    with start_gateway(cluster) as other, connect_as(library, other.port) as successor:
        replies = successor.run_pipeline(*commands[first_resent_index:], f"HINCRBY {key} new 1")
        assert {reply.split()[0] for reply in replies[:-1]} == {"RESENT"}
        assert replies[-1].startswith("ABORTED")
        assert successor.run_command(commands[0]) == 5000 // field_count + 1
    assert sum(map(int, connection.run_command(f"HVALS {key}"))) == 5001


@pytest.mark.parametrize("side", ["fin", "rst"])
def test_second_resend_is_refused_if_the_first_refusal_is_lost(proxy, connection, key, side):
    for is_original in (True, False, False):
        with connect_as("redis-py", proxy.port) as attempt:
            if is_original:
                attempt.run_command("PING")
            lose_replies(proxy, attempt, [f"INCR {key}"], 1)
            proxy.cut_connections(side, side)
    with connect_as("redis-py", proxy.port) as last:
        assert last.run_command(f"INCR {key}").startswith("RESENT")
    assert connection.run_command(f"GET {key}") == b"1"


def test_ioredis_resend_of_its_first_pipeline_is_refused(proxy, key):
    commands = [f"INCR {key}", f"APPLY ID {key} INCREMENT {key}:keyed n 1"]
    with connect_as("ioredis", proxy.port) as original:
        lose_replies(proxy, original, commands, 3)
        proxy.cut_connections()
    with connect_as("ioredis", proxy.port) as successor:
        assert [reply.split()[0] for reply in successor.run_pipeline(*commands)] == [
            "RESENT", "INDETERMINATE"]
        assert successor.run_pipeline(*commands) == [2, [1]]


@pytest.mark.parametrize("delay_seconds", [0, 16])
def test_resend_of_ioredis_without_library_name_is_refused(proxy, connection, key, delay_seconds):
    with RespConnection(proxy.port) as original:
        original.run_command("info")
        lose_replies(proxy, original, [f"INCR {key}"], 1)
        time.sleep(delay_seconds)
        proxy.cut_connections()
    with RespConnection(proxy.port) as successor:
        successor.run_command("info")
        assert str(successor.run_command(f"INCR {key}")).startswith("RESENT")
    assert connection.run_command(f"GET {key}") == b"1"


def test_resend_with_idempotency_key_is_indeterminate_during_an_outage(make_cluster):
    cluster = make_cluster("--nodes", "1", "--shards", "1")
    payment = "APPLY ID payment:1 INCREMENT player coins 5"
    with (start_gateway(cluster, "--timeout-ms", "2000") as gateway,
          CuttingProxy(gateway.port) as proxy, connect_as("redis-py", proxy.port) as original):
        lose_replies(proxy, original, [payment], 2)
        cluster.signal_nodes(signal.SIGKILL)
        proxy.cut_connections()
        with connect_as("redis-py", proxy.port) as successor:
            assert successor.run_command(payment).startswith("INDETERMINATE")
        # The rest of a resend can arrive after the first reply.
        with connect_as("ioredis", proxy.port) as successor:
            successor.run_command("PING")
            assert [reply.split()[0] for reply in successor.run_pipeline(payment, payment)] == [
                "INDETERMINATE"] * 2


@pytest.mark.parametrize("library, read_count", [("ioredis", 1), ("redis-py", 100)])
def test_resend_that_is_split_before_its_first_write_is_refused(proxy, connection, key, library,
                                                                read_count):
    reads = [f"EXISTS {key}"] * read_count
    with connect_as(library, proxy.port) as original:
        original.run_command("PING")
        lose_replies(proxy, original, [*reads, f"INCR {key}"], read_count + 1)
        proxy.cut_connections()
    with connect_as(library, proxy.port) as successor:
        start_time = time.monotonic()
        successor.send_commands(*reads)
        time.sleep(0.02)
        successor.send_commands(f"INCR {key}")
        if library == "ioredis" and time.monotonic() - start_time >= 0.1:
            pytest.skip("this process was too slow to complete the resend within 100 ms")
        assert [successor.read_reply() for _ in reads] == [1] * read_count
        assert str(successor.read_reply()).startswith("RESENT")
    assert connection.run_command(f"GET {key}") == b"1"


def test_resend_that_arrives_before_the_close_is_refused(gateway, connection, key):
    connection.run_command(["SET", f"{key}:large", b"v" * 2**23])
    with RespConnection(gateway.port) as original, RespConnection(gateway.port) as observer:
        original.send_commands(*[f"GET {key}:large"] * 2, f"INCR {key}")
        wait_until(lambda: observer.run_command(f"GET {key}") == b"1")
        with RespConnection(gateway.port) as successor:
            assert successor.run_command(f"INCR {key}").startswith("RESENT")


def test_resend_on_another_pooled_connection_is_refused(gateway, proxy, key):
    library = "go-redis(,go1.24)"
    with connect_as(library, gateway.port) as pooled, connect_as(library, proxy.port) as original:
        assert pooled.run_command(f"INCR {key}") == 1
        lose_replies(proxy, original, [f"INCR {key}"], 1)
        proxy.cut_connections("rst", "rst")
        pooled.run_command("PING")
        assert pooled.run_command(f"INCR {key}").startswith("RESENT")
        assert pooled.run_command(f"INCR {key}") == 3


def test_paused_gateway_does_not_run_a_write_that_was_resent_elsewhere(cluster, gateway, key):
    with start_gateway(cluster) as paused, connect_as("redis-py", paused.port) as original:
        paused.process.send_signal(signal.SIGSTOP)
        try:
            original.send_commands(f"INCR {key}")
            time.sleep(3)  # The shortest default timeout of a stock client.
            with connect_as("redis-py", gateway.port) as successor:
                assert successor.run_command(f"INCR {key}") == 1
        finally:
            paused.process.send_signal(signal.SIGCONT)
        assert original.read_reply().startswith("TRYAGAIN")
        assert original.run_command(f"INCR {key}") == 2


def test_client_that_is_slow_to_read_keeps_its_connection(gateway, connection, key):
    value = b"v" * 2**23
    write_count = 600_000
    connection.run_command(["SET", f"{key}:large", value])
    with RespConnection(gateway.port) as loader:
        loader.socket.settimeout(300)
        connection.send_commands(*[f"GET {key}:large"] * 2, f"INCR {key}")
        resume_time = time.monotonic() + 15
        loader.socket.sendall(b"".join(
            encode_command("SET", "slow:last", index) for index in range(write_count)))
        time.sleep(max(resume_time - time.monotonic(), 0))
        assert loader.reader.read(5 * write_count) == b"+OK\r\n" * write_count
    assert [connection.read_reply() for _ in range(3)] == [value, value, 1]
    assert connection.run_command("GET slow:last") == b"%d" % (write_count - 1)


def test_identical_commands_of_new_connections_are_applied(cluster, gateway, key):
    with start_gateway(cluster) as other:
        ports = [gateway.port, gateway.port, other.port, gateway.port]
        sums = [int(run_program("redis-cli", "-p", port, "INCRBY", key, 1)) for port in ports]
        for port in ports:
            client = make_redis_py(port)
            sums.append(client.incr(key))
            client.connection_pool.disconnect()
        open_clients = [make_redis_py(port) for port in ports]
        sums += [client.incr(key) for client in open_clients for _ in range(3)]
    assert sums == list(range(1, 21))


def test_growing_pool_gets_no_error(gateway, key):
    client = make_redis_py(gateway.port)
    sums = []

    def increment_together(barrier):
        barrier.wait()
        return client.incr(key)

    with ThreadPoolExecutor(24) as pool:
        for thread_count in range(1, 25):
            sums += pool.map(increment_together, [threading.Barrier(thread_count)] * thread_count)
    assert sorted(sums) == list(range(1, 301))


def test_histories_are_deleted_and_are_no_user_data(make_cluster, tmp_path):
    cluster = make_cluster("--nodes", "1", "--shards", "2")
    with start_gateway(cluster) as gateway:
        with RespConnection(gateway.port) as connection:
            connection.run_pipeline(*[f"SET user {index}" for index in range(100_000)])
            assert cluster.run_client_command("scan") == "user\n"
            assert " 1 record" in cluster.run_client_command("backup", tmp_path / "backup")
            assert cluster.run_client_command("scan", "tandemkv:gateway:v1:host:")
        wait_until(lambda: not cluster.run_client_command("scan", "tandemkv:gateway:v1:host:"))
