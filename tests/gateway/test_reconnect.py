"""Failovers, and clients that reconnect and resend."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from cutting_proxy import CuttingProxy
from gateway_process import start_gateway
from resp_connection import RespConnection
from stock_client import make_redis_py, wait_until


@pytest.fixture
def cluster(lossy_cluster):
    return lossy_cluster


@pytest.fixture
def gateway(cluster):
    with start_gateway(cluster) as process:
        yield process


def write_positions(connection):
    assert connection.run_pipeline(
        *(f"CAUSAL HSET player position {index}" for index in range(3))) == [1, 0, 0]
    assert connection.run_command("CAUSAL HSET player position 3") == 0


def test_acknowledged_causal_writes_survive_a_node_crash(cluster, connection):
    write_positions(connection)
    cluster.restart_node(1)
    assert connection.run_command("HGET player position") == b"3"


def test_acknowledged_causal_writes_survive_a_reset_and_a_node_crash(cluster, gateway, connection):
    with CuttingProxy(gateway.port) as proxy, RespConnection(proxy.port) as writer:
        write_positions(writer)
        cluster.signal_nodes(signal.SIGSTOP)
        proxy.cut_connections("rst", "rst")
    cluster.restart_node(1)
    assert connection.run_pipeline("SESSION FLUSH", "HGET player position") == ["OK", b"3"]


@pytest.mark.parametrize("signal_number, status", [(signal.SIGKILL, -signal.SIGKILL),
                                                   (signal.SIGTERM, 0)])
def test_acknowledged_causal_writes_survive_the_gateway_and_a_node_crash(cluster, connection,
                                                                         signal_number, status):
    with (start_gateway(cluster, expected_status=status) as stopped,
          RespConnection(stopped.port) as writer):
        write_positions(writer)
        stopped.process.send_signal(signal_number)
        stopped.process.wait()
    cluster.restart_node(1)
    assert connection.run_pipeline("SESSION FLUSH", "HGET player position") == ["OK", b"3"]


def test_shutdown_finishes_while_a_client_keeps_sending(cluster, gateway, connection):
    connection.run_command("INCR counter")
    gateway.process.terminate()
    with pytest.raises(ConnectionError):
        while True:
            connection.send_commands("INCR counter")
            time.sleep(0.005)
    assert gateway.process.wait() == 0


def test_shutdown_answers_a_request_that_runs_for_long(cluster):
    with (start_gateway(cluster, "--timeout-ms", "120000") as gateway,
          RespConnection(gateway.port) as connection):
        connection.run_command("INCR counter")
        cluster.signal_nodes(signal.SIGSTOP)
        connection.send_commands("PING", "INCR counter")
        assert connection.read_reply() == "PONG"
        gateway.process.terminate()
        time.sleep(6)  # Longer than the gateway waits for an idle client.
        cluster.signal_nodes(signal.SIGCONT)
        assert connection.read_reply() == 2
        gateway.process.wait()


def test_pool_reads_its_own_causal_writes(cluster, gateway):
    def write_and_read(field):
        for value in range(100):
            clients[0].execute_command("CAUSAL", "HSET", "player", field, value)
            time.sleep(0.0005)
            assert clients[value % 2].execute_command(
                "CAUSAL", "HGET", "player", field) == b"%d" % value

    with start_gateway(cluster) as other, ThreadPoolExecutor(8) as pool:
        clients = [make_redis_py(gateway.port), make_redis_py(other.port)]
        list(pool.map(write_and_read, range(8)))


def test_silent_resend_does_not_repeat_a_purchase(cluster, gateway, connection):
    class ResumingBackoff(NoBackoff):
        """Runs between redis-py's timeout and its resend."""

        def compute(self, failures):
            # Each round trip is an iteration of the gateway's loop. It must accept the connection
            # and read the command and the close before the node replies or the resend arrives.
            for _ in range(5):
                connection.run_command("PING")
            cluster.signal_nodes(signal.SIGCONT)
            client.connection.socket_timeout = 30
            return 0

    connection.run_command("HSET player coins 10")
    client = redis.Redis("127.0.0.1", gateway.port, single_connection_client=True,
                         retry_on_timeout=True, retry=Retry(ResumingBackoff(), 1))
    client.connection.disconnect()
    client.connection.socket_timeout = 0.2
    cluster.signal_nodes(signal.SIGSTOP)
    assert client.execute_command(*"APPLY ID order:1 INCREMENT player coins -3".split()) == [7]
    assert client.hget("player", "coins") == b"7"


def test_closed_connection_runs_the_writes_that_arrived(cluster, gateway, connection):
    cluster.signal_nodes(signal.SIGSTOP)
    with RespConnection(gateway.port) as closed:
        closed.send_commands(*["INCR counter", "PING"] * 100, "SET finished 1")
    cluster.signal_nodes(signal.SIGCONT)
    wait_until(lambda: connection.run_command("EXISTS finished"))
    assert connection.run_command("GET counter") == b"100"


@pytest.mark.parametrize("first_commands", [
    ["MULTI", "SELECT 1", "INCR counter", "EXEC"],
    ["INCR other", "MULTI", "SELECT 1", "GET counter", "EXEC", "INCR counter"],
    ["SELECT 1", "INCR other", "INCR other", "WATCH counter", "MULTI", "INCR counter", "EXEC"],
], ids=["block_with_select", "read_block_with_select", "watch"])
@pytest.mark.parametrize("write_count", [20, 1500])
def test_closed_connection_runs_the_writes_behind_a_full_queue(gateway, connection,
                                                               first_commands, write_count):
    assert connection.run_command("SELECT 1") == "OK"
    gateway.process.send_signal(signal.SIGSTOP)
    with RespConnection(gateway.port) as closed:
        closed.send_commands(*first_commands, *["INCR counter"] * write_count, "SET finished 1")
    gateway.process.send_signal(signal.SIGCONT)
    wait_until(lambda: connection.run_command("EXISTS finished"))
    assert int(connection.run_command("GET counter")) == write_count + 1


def test_resend_of_a_pipeline_longer_than_the_queue_applies_each_command_once(cluster, gateway,
                                                                              connection):
    commands = [f"APPLY ID {index} INCREMENT player coins 1" for index in range(300)]
    cluster.signal_nodes(signal.SIGSTOP)
    with RespConnection(gateway.port) as closed:
        closed.send_commands(*commands)
    connection.send_commands(*commands)
    cluster.signal_nodes(signal.SIGCONT)
    assert [connection.read_reply() for _ in commands] == [[index + 1] for index in range(300)]
    assert connection.run_command("HGET player coins") == b"300"


def test_session_require_refuses_a_resend_after_a_gateway_crash(cluster, gateway):
    with start_gateway(cluster, expected_status=-signal.SIGKILL) as crashed:
        with RespConnection(crashed.port) as first:
            session_id = first.run_command("SESSION ID")
            purchase = ["MULTI", ["SESSION", "REQUIRE", session_id], "HINCRBY player coins -3",
                        "EXEC"]
            assert first.run_pipeline(*purchase)[-1] == ["OK", -3]
            assert first.run_command(purchase[1]) == "OK"
            crashed.process.kill()
            crashed.process.wait()
    cluster.restart_node(1)
    with RespConnection(gateway.port) as successor:
        replies = successor.run_pipeline(*purchase)
        assert replies[1].startswith("UNCONFIRMED")
        assert replies[-1].startswith("EXECABORT")
        assert successor.run_command("HGET player coins") == b"-3"


def test_errors_during_an_outage_tell_whether_a_retry_is_safe(cluster):
    def run_alone(command):
        with RespConnection(gateway.port) as opened:
            return opened.run_command(command)

    cluster.run_client_command("set", "counter", "", "1")
    with (start_gateway(cluster, "--timeout-ms", "1000") as gateway,
          RespConnection(gateway.port) as connection):
        wait_until(lambda: connection.run_command("GET counter") == b"1")
        cluster.signal_nodes(signal.SIGSTOP)
        # It comes first, since a gateway that knows of the outage does not send a write.
        write, pong, read = connection.run_pipeline("INCR other", "PING", "GET counter")
        assert write.startswith("INDETERMINATE")
        assert pong == "PONG"
        assert read.startswith("ABORTED")
        assert connection.run_command("SESSION FLUSH").startswith("TRYAGAIN")
        assert connection.run_command("INCR counter").startswith("ABORTED")
        assert connection.reader.read() == b""
        assert run_alone("SESSION FLUSH").startswith("TRYAGAIN")
        assert run_alone("GET counter").startswith("TRYAGAIN")
        assert run_alone("INCR counter").startswith("TRYAGAIN")
        # This one is not sent either, but could be the resend of a write that was applied.
        assert run_alone("APPLY ID 1 SET a b c").startswith("INDETERMINATE")
        cluster.signal_nodes(signal.SIGCONT)
        assert cluster.run_client_command("get", "counter", "") == "1\n"


def test_purchases_apply_once_while_each_node_crashes(make_cluster):
    cluster = make_cluster("--nodes", "3", "--shards", "4")
    with start_gateway(cluster) as gateway, RespConnection(gateway.port) as connection:
        for node_id in (1, 2, 3):
            purchases = [f"APPLY ID {node_id}:{index} INCREMENT buyer:{index} coins -1"
                         " INCREMENT shop coins 1" for index in range(100)]
            connection.send_commands(*purchases)
            replies = [connection.read_reply()]
            cluster.restart_node(node_id)
            replies += [connection.read_reply() for _ in purchases[1:]]
            for reply, repetition in zip(replies, connection.run_pipeline(*purchases)):
                assert not isinstance(reply, list) or repetition == reply
        assert connection.run_command("HGET shop coins") == b"300"
        assert set(connection.run_pipeline(
            *(f"HGET buyer:{index} coins" for index in range(100)))) == {b"-3"}


def test_leader_without_a_majority_answers_no_causal_read(make_cluster):
    """It cannot know whether another leader has acknowledged a write through another gateway."""
    cluster = make_cluster("--nodes", "3", "--shards", "1")
    leader = json.loads(cluster.run_client_command("status", "--json"))["shards"][0]["leader"]
    with (start_gateway(cluster, "--timeout-ms", "2000") as gateway,
          RespConnection(gateway.port) as connection):
        assert connection.run_command("CAUSAL GET position") is None
        for follower in {1, 2, 3} - {leader}:
            cluster.signal_nodes(signal.SIGSTOP, follower)
        time.sleep(0.1)
        assert connection.run_command("CAUSAL GET position").startswith("TRYAGAIN")
