"""Failovers, and clients that reconnect and resend."""

import signal

import pytest
import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from gateway_process import start_gateway
from resp_connection import RespConnection


@pytest.fixture
def cluster(lossy_cluster):
    return lossy_cluster


@pytest.fixture
def gateway(cluster):
    with start_gateway(cluster) as process:
        yield process


def write_uncommitted_positions(connection):
    assert connection.run_pipeline(
        "CLIENT SETNAME game", "CAUSAL HSET player position 0", "SESSION FLUSH",
        "CAUSAL HSET player position 1", "CAUSAL HSET player position 2") == ["OK", 1, "OK", 0, 0]
    assert connection.run_command("CAUSAL HSET player position 3") == 0


def test_crash_reports_lost_causal_writes(cluster, connection):
    connection.run_command("HSET player coins 10")
    write_uncommitted_positions(connection)
    cluster.restart_node(1)
    error, coins = connection.run_pipeline("HINCRBY player coins -1", "HINCRBY player coins -2")
    assert error.startswith("ROLLEDBACK 3 causal writes")
    assert coins == 8
    assert connection.run_command("HGET player position") == b"0"


def test_successor_connection_learns_of_lost_writes(cluster, gateway):
    with RespConnection(gateway.port) as closed:
        write_uncommitted_positions(closed)
        cluster.signal_nodes(signal.SIGSTOP)
    cluster.restart_node(1)
    with RespConnection(gateway.port) as unrelated, RespConnection(gateway.port) as successor:
        assert unrelated.run_command("HGET player position") == b"0"
        replies = successor.run_pipeline("CLIENT SETNAME game", *["HGET player position"] * 2)
    assert replies[1].startswith("ROLLEDBACK 3 causal writes, the last ones of closed connection")
    assert replies[2] == b"0"


def test_successor_connection_reads_the_causal_writes_of_a_closed_one(gateway):
    with RespConnection(gateway.port) as closed:
        write_uncommitted_positions(closed)
    with RespConnection(gateway.port) as successor:
        assert successor.run_pipeline(
            "CLIENT SETNAME game", "CAUSAL HGET player position") == ["OK", b"3"]


def test_shutdown_commits_causal_writes(cluster, gateway, connection):
    write_uncommitted_positions(connection)
    gateway.process.terminate()
    assert gateway.process.wait() == 0
    cluster.restart_node(1)
    assert cluster.run_client_command("get", "player", "position") == "3\n"


@pytest.mark.parametrize("purchase, expected_error", [
    ("HINCRBY player coins -3", "RESENT"),
    ("APPLY ID order:1 INCREMENT player coins -3", None),
])
def test_silent_resend_does_not_repeat_a_purchase(cluster, gateway, connection, purchase,
                                                  expected_error):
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
    if expected_error is None:
        assert client.execute_command(*purchase.split()) == [7]
    else:
        with pytest.raises(redis.ResponseError, match=expected_error):
            client.execute_command(*purchase.split())
    assert client.hget("player", "coins") == b"7"


def test_closed_connection_does_not_run_its_waiting_commands(cluster, gateway, connection):
    cluster.signal_nodes(signal.SIGSTOP)
    with RespConnection(gateway.port) as closed:
        assert closed.run_command("PING") == "PONG"
        closed.send_commands("SET started 1", "PING", "SET waiting 1")
    # Each round trip is an iteration of the gateway's loop: to read the commands, then the close.
    for _ in range(3):
        connection.run_command("PING")
    cluster.signal_nodes(signal.SIGCONT)
    assert connection.run_command("MGET started waiting") == [b"1", None]


def test_resend_of_a_pipeline_longer_than_the_queue_applies_each_command_once(cluster, gateway,
                                                                              connection):
    commands = ["HINCRBY player coins 1"] * 300
    cluster.signal_nodes(signal.SIGSTOP)
    with RespConnection(gateway.port) as closed:
        assert closed.run_command("PING") == "PONG"
        closed.send_commands(*commands)
    for _ in range(5):
        connection.run_command("PING")
    with RespConnection(gateway.port) as successor:
        successor.send_commands(*commands)
        for _ in range(3):
            connection.run_command("PING")
        cluster.signal_nodes(signal.SIGCONT)
        replies = [successor.read_reply() for _ in commands]
    assert connection.run_command("HGET player coins") == b"300"
    assert replies[0].startswith("RESENT")


def test_session_id_exposes_a_loss_that_follows_a_gateway_crash(cluster, gateway):
    with start_gateway(cluster, expected_status=-signal.SIGKILL) as crashed:
        with RespConnection(crashed.port) as first:
            session_id = first.run_command("SESSION ID")
            purchase = ["MULTI", ["SESSION", "REQUIRE", session_id], "HINCRBY player coins -3",
                        "EXEC"]
            assert first.run_pipeline(*purchase)[-1] == ["OK", -3]
            write_uncommitted_positions(first)
            assert first.run_command(purchase[1]) == "OK"
            crashed.process.kill()
            crashed.process.wait()
    cluster.restart_node(1)
    with RespConnection(gateway.port) as successor:
        assert successor.run_pipeline("CLIENT SETNAME game", "HGET player position") == ["OK", b"0"]
        replies = successor.run_pipeline(*purchase)
        assert replies[1].startswith("UNCONFIRMED")
        assert replies[-1].startswith("EXECABORT")
        assert successor.run_command("HGET player coins") == b"-3"


def test_errors_during_an_outage_tell_whether_a_retry_is_safe(cluster):
    with (start_gateway(cluster, "--timeout-ms", "500") as gateway,
          RespConnection(gateway.port) as connection):
        connection.run_command("GET counter")
        cluster.signal_nodes(signal.SIGSTOP)
        write, read, pong = connection.run_pipeline("INCR counter", "GET counter", "PING")
        assert write.startswith("INDETERMINATE")
        assert read.startswith("TRYAGAIN")
        assert pong == "PONG"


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
