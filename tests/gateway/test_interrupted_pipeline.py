"""A connection on which a write has failed runs no other write, whatever the timing."""

import contextlib
import signal
import time

import pytest
import redis

from gateway_process import start_gateway
from resp_connection import RespConnection, encode_command
from stock_client import make_redis_py, wait_until


@pytest.fixture(scope="module")
def cluster(make_cluster):
    """The keys with the tag {2} are unavailable, and those with {0} are served."""
    started = make_cluster("--nodes", "2", "--shards", "2", "--set", "replica_count=1")
    started.signal_nodes(signal.SIGKILL, 2)
    return started


@pytest.fixture(scope="module")
def short_timeout_gateway(cluster):
    with start_gateway(cluster, "--timeout-ms", "1000") as process:
        yield process


@pytest.fixture
def writer(short_timeout_gateway):
    with RespConnection(short_timeout_gateway.port) as opened:
        yield opened


def test_command_that_is_incomplete_at_the_error_is_aborted(writer, connection, key):
    command = encode_command("SET", "{0}" + key, "x" * 100_000)
    writer.socket.sendall(encode_command("INCR", "{2}") + command[:50_000])
    assert writer.read_reply().startswith("TRYAGAIN")
    writer.socket.sendall(command[50_000:])
    assert writer.read_reply().startswith("ABORTED")
    assert writer.reader.read() == b""
    assert connection.run_command(["EXISTS", "{0}" + key]) == 0


@pytest.mark.parametrize("commands", [["INCR KEY"], ["APPLY ID KEY INCREMENT KEY n 1"],
                                      ["GET KEY", "INCR KEY", "PING"], ["SPOP KEY", "INCR KEY"],
                                      ["SESSION FLUSH", "MULTI", "INCR KEY", "EXEC"]])
def test_rest_of_a_pipeline_that_arrives_after_the_error_has_no_effect(writer, connection, key,
                                                                       commands):
    assert writer.run_command("INCR {2}").startswith("TRYAGAIN")
    with pytest.raises(ConnectionError):
        for _ in range(100):
            writer.run_pipeline(*(command.replace("KEY", "{0}" + key) for command in commands))
    assert connection.run_command(["EXISTS", "{0}" + key]) == 0


def test_connection_that_never_pauses_is_closed(writer, connection, key):
    def has_closed():
        with contextlib.suppress(ConnectionError):
            return writer.send_commands(["INCR", "{0}" + key])
        return True

    writer.send_commands("INCR {2}")
    wait_until(has_closed)
    assert connection.run_command(["EXISTS", "{0}" + key]) == 0


def test_idle_connection_is_closed_and_its_pool_recovers(short_timeout_gateway, writer, key):
    assert writer.run_command("INCR {2}").startswith("TRYAGAIN")
    assert writer.reader.read() == b""

    def has_written(record_key):
        with contextlib.suppress(redis.RedisError):
            return client.set(record_key, 1)

    client = make_redis_py(short_timeout_gateway.port)
    assert not has_written("{2}")
    wait_until(lambda: has_written("{0}" + key))


def test_connection_is_not_closed_between_watch_and_exec(writer, key):
    wait_until(lambda: writer.run_pipeline("UNWATCH", ["WATCH", "{0}" + key]) == ["OK", "OK"])
    assert writer.run_command("INCR {2}").startswith("TRYAGAIN")
    time.sleep(1)  # An idle connection would be closed meanwhile.
    assert writer.run_pipeline("MULTI", ["INCR", "{0}" + key], "EXEC")[-1].startswith("ABORTED")
    assert writer.reader.read() == b""


def test_refusal_after_an_abandoned_watch_names_unwatch(writer, key):
    wait_until(lambda: writer.run_pipeline("UNWATCH", ["WATCH", "{0}" + key]) == ["OK", "OK"])
    assert writer.run_command("INCR {2}").startswith("TRYAGAIN")
    assert writer.run_command(["INCR", "{0}" + key]).endswith("until EXEC or UNWATCH")
    assert writer.run_command("UNWATCH") == "OK"
    assert writer.reader.read() == b""


@pytest.mark.parametrize("read", ["HSCAN {2} 0", "SINTER {2}", "LPOS {2} a",
                                  ["EVAL_RO", "return redis.call('GET', '{2}')", 0]])
def test_failed_read_does_not_abort_a_write(writer, key, read):
    error, reply = writer.run_pipeline(read, ["INCR", "{0}" + key])
    assert error.startswith("TRYAGAIN")
    assert not str(reply).startswith("ABORTED")


def test_writes_behind_an_indeterminate_write_have_no_effect(lossy_cluster):
    with (start_gateway(lossy_cluster, "--timeout-ms", "1000") as gateway,
          RespConnection(gateway.port) as writer, start_gateway(lossy_cluster) as other,
          RespConnection(other.port) as reader):
        wait_until(lambda: writer.run_command("GET player") is None)
        lossy_cluster.signal_nodes(signal.SIGSTOP)
        replies = writer.run_pipeline(*(f"HINCRBY player {field} 1" for field in "abc"))
        lossy_cluster.signal_nodes(signal.SIGCONT)
        assert [reply.split()[0] for reply in replies] == ["INDETERMINATE", "ABORTED", "ABORTED"]
        # The close follows the resolution of the first write.
        assert writer.reader.read() == b""
        assert reader.run_command("HMGET player b c") == [None, None]


def test_indeterminate_write_delays_only_the_reads_of_its_shard(make_cluster):
    cluster = make_cluster("--nodes", "2", "--shards", "2", "--set", "replica_count=1")
    with (start_gateway(cluster, "--timeout-ms", "1000") as gateway,
          RespConnection(gateway.port) as writer):
        wait_until(lambda: writer.run_pipeline("GET {0}", "GET {2}") == [None, None])
        cluster.signal_nodes(signal.SIGSTOP, 2)
        assert writer.run_command("INCR {2}").startswith("INDETERMINATE")
        wait_until(lambda: writer.run_command("GET {0}") is None)
        assert writer.run_command("GET {2}").startswith("TRYAGAIN")
        assert writer.run_command("SESSION FLUSH").startswith("TRYAGAIN")


@pytest.mark.parametrize("sees_close", [True, False])
def test_reconnection_by_the_client_waits_for_its_indeterminate_write(make_cluster, sees_close):
    cluster = make_cluster("--nodes", "2", "--shards", "2", "--set", "replica_count=1")
    with (start_gateway(cluster, "--timeout-ms", "1000") as gateway,
          RespConnection(gateway.port) as writer):
        wait_until(lambda: writer.run_pipeline("GET {0}", "GET {2}") == [None, None])
        cluster.signal_nodes(signal.SIGSTOP, 2)
        assert writer.run_command("SET {2} 1").startswith("INDETERMINATE")
        if sees_close:
            writer.close()
        with RespConnection(gateway.port) as successor:
            for command in ("SESSION FLUSH", "WAIT 0 0", "SESSION EXPORT", "GET {2}"):
                assert "indeterminate write" in str(successor.run_command(command))
            wait_until(lambda: successor.run_command("GET {0}") is None)
            cluster.signal_nodes(signal.SIGCONT, 2)
            wait_until(lambda: successor.run_command("SESSION FLUSH") == "OK")


@pytest.mark.parametrize("write", ["SET {2} 1", "APPLY ID {2}:id SET {2} field 1"])
def test_connection_with_an_indeterminate_write_is_closed_for_its_next_write(make_cluster, write):
    cluster = make_cluster("--nodes", "2", "--shards", "2", "--set", "replica_count=1")
    with (start_gateway(cluster, "--timeout-ms", "1000") as gateway,
          RespConnection(gateway.port) as writer, RespConnection(gateway.port) as unrelated):
        wait_until(lambda: writer.run_pipeline("GET {0}", "GET {2}") == [None, None])
        assert unrelated.run_command("PING") == "PONG"
        cluster.signal_nodes(signal.SIGSTOP, 2)
        assert writer.run_command(write).startswith("INDETERMINATE")
        wait_until(lambda: writer.run_command("SINTER {0}") == [])
        assert writer.run_command("INCR {0}").startswith("ABORTED")
        assert writer.reader.read() == b""
        require = ["SESSION", "REQUIRE", unrelated.run_command("SESSION ID")]
        assert unrelated.run_pipeline(require, "SESSION FLUSH") == ["OK", "OK"]
        with RespConnection(gateway.port) as successor:
            assert successor.run_command("SESSION FLUSH").startswith("TRYAGAIN")
            assert "indeterminate write" in successor.run_command("EXISTS {2}")
            assert "indeterminate write" in successor.run_command("CAUSAL EXISTS {0} {2}")
            error, aborted = successor.run_pipeline("DEL {2}", "INCR {0}:behind")
            assert "indeterminate write" in error and aborted.startswith("ABORTED")

        def has_written():
            with contextlib.suppress(redis.RedisError):
                return client.set("{0}", 1)

        client = make_redis_py(gateway.port)
        wait_until(has_written)
        cluster.signal_nodes(signal.SIGCONT, 2)
        with RespConnection(gateway.port) as successor:
            wait_until(lambda: successor.run_command("SESSION FLUSH") == "OK")
