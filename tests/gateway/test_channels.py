"""Publish and subscribe across gateways."""

import contextlib
import signal
import socket
import time

import pytest

from gateway_process import start_gateway
from resp_connection import Push, RespConnection
from stock_client import wait_until


@pytest.mark.parametrize("protocol", [2, 3])
def test_messages_of_a_channel_arrive_in_order(connection, other_connection, protocol):
    channel, pattern = b"chat:%d:\x00" % protocol, b"ch?t:[%d]:*" % protocol
    connection.run_pipeline(["HELLO", protocol], ["SUBSCRIBE", channel], ["PSUBSCRIBE", pattern])
    messages = [b"%d" % (index // 2) for index in range(200)] + [b"", b"x" * 500_000]
    other_connection.run_pipeline("PUBLISH chat:other a",
                                  *(["PUBLISH", channel, message] for message in messages))
    for message in messages:
        reply = connection.read_reply()
        assert reply == [b"message", channel, message]
        assert isinstance(reply, Push) == (protocol == 3)
        assert connection.read_reply() == [b"pmessage", pattern, channel, message]


@pytest.mark.parametrize("prefix", ["", "P"])
@pytest.mark.parametrize("has_other_subscriber", [False, True])
def test_subscriber_gets_no_earlier_message(gateway, connection, other_connection, prefix,
                                            has_other_subscriber):
    with RespConnection(gateway.port) as other_subscriber:
        if has_other_subscriber:
            other_subscriber.run_command("SUBSCRIBE logout")
        for _ in range(30):
            other_connection.run_command("PUBLISH logout earlier")
            connection.run_command(f"{prefix}SUBSCRIBE logout")
            other_connection.run_command("PUBLISH logout later")
            assert connection.read_reply()[-1] == b"later"
            connection.run_command(f"{prefix}UNSUBSCRIBE")


def test_message_is_published_only_with_its_transaction(connection, default_connection, key):
    connection.run_command(f"SUBSCRIBE {key}")
    script = ["EVAL", "redis.call('PUBLISH', ARGV[1], ARGV[2]) assert(ARGV[3])", 0, key]
    replies = default_connection.run_pipeline(
        f"PUBLISH {key} refused", ["APPLY", "ID", f"{key}:1", *script, "failed"],
        *[["APPLY", "ID", f"{key}:2", *script, "first", 1]] * 2,
        *[f"APPLY ID {key}:3 PUBLISH {key} second"] * 2, f"APPLY ID {key}:4 PUBLISH {key} third")
    assert "needs an idempotency key" in replies[0]
    assert [connection.read_reply()[2] for _ in range(3)] == [b"first", b"second", b"third"]


def test_pubsub_counts_the_subscribers_of_all_gateways(gateway, connection, other_connection):
    def has_count(count):
        return connection.run_command("PUBSUB NUMSUB counted none") == [
            b"counted", count, b"none", 0]

    with RespConnection(gateway.port) as subscriber:
        subscriber.run_command("SUBSCRIBE counted")
        other_connection.run_command("SUBSCRIBE counted")
        wait_until(lambda: has_count(2))
    wait_until(lambda: has_count(1))
    assert connection.run_command("PUBSUB CHANNELS count*") == [b"counted"]
    other_connection.close()
    wait_until(lambda: has_count(0))


def test_subscriber_that_does_not_read_is_closed(gateway, connection, key):
    with RespConnection(gateway.port) as subscriber:
        subscriber.run_command(f"SUBSCRIBE {key}")
        assert any(connection.run_command(["PUBLISH", key, "x" * 500_000]) == 0
                   for _ in range(400))


def test_stuck_subscribers_stop_no_other_client(cluster, key, monkeypatch, tmp_path):
    """Their messages fill the 64 MiB for replies, and no file can take them."""
    monkeypatch.setenv("TMPDIR", str(tmp_path / "absent"))
    with (start_gateway(cluster, "--memory-bytes", "512MiB") as gateway,
          contextlib.ExitStack() as stack):
        publisher, reader, *stuck = (stack.enter_context(RespConnection(gateway.port))
                                     for _ in range(12))
        for subscriber in (reader, *stuck):
            subscriber.run_command(f"SUBSCRIBE {key}")
        for _ in range(100):
            receiver_count = publisher.run_command(["PUBLISH", key, "x" * 200_000])
            assert reader.read_reply()[0] == b"message"
        assert 1 <= receiver_count <= len(stuck)


def test_one_command_restores_many_subscriptions(connection, other_connection, key):
    channels = [f"{key}:{index}" for index in range(40_000)]
    connection.send_commands(["SUBSCRIBE", *channels])
    assert [connection.read_reply()[2] for _ in channels] == list(range(1, len(channels) + 1))
    other_connection.run_command(["PUBLISH", channels[-1], "text"])
    assert connection.read_reply()[2] == b"text"


def test_unavailable_shard_delays_no_channel_of_another(make_cluster):
    cluster = make_cluster("--nodes", "3", "--shards", "3", "--set", "replica_count=1")
    channels = [f"room:{index}" for index in range(16)]
    with (start_gateway(cluster, "--timeout-ms", "2000") as gateway,
          contextlib.ExitStack() as stack):
        subscriber, *publishers = (stack.enter_context(RespConnection(gateway.port))
                                   for _ in range(1 + len(channels)))
        cluster.signal_nodes(signal.SIGSTOP, 2)
        stack.callback(cluster.signal_nodes, signal.SIGCONT, 2)
        assert subscriber.run_command("PSUBSCRIBE room:*")[0] == b"psubscribe"
        for publisher, channel in zip(publishers, channels):
            publisher.send_commands(f"PUBLISH {channel} text")
        available = {channel.encode() for publisher, channel in zip(publishers, channels)
                     if publisher.read_reply() == 1}
        assert 0 < len(available) < len(channels)
        assert {subscriber.read_reply()[2] for _ in available} == available
        cluster.signal_nodes(signal.SIGCONT, 2)
        with pytest.raises(ConnectionError):  # It may have missed messages of that shard.
            subscriber.read_reply()


def test_known_outage_delays_no_subscription_or_time(make_cluster):
    """A failed read for each of about 100 channels would outlast the socket's timeout."""
    cluster = make_cluster("--nodes", "3", "--shards", "2", "--set", "replica_count=1")
    commands = [f"SUBSCRIBE room:{index}" for index in range(200)]
    with (start_gateway(cluster, "--timeout-ms", "2000") as gateway,
          RespConnection(gateway.port) as connection):
        assert connection.run_pipeline("GET {0}", "GET {2}") == [None, None]
        cluster.signal_nodes(signal.SIGKILL, 2)
        assert connection.run_command("GET {2}").startswith("TRYAGAIN")
        assert isinstance(connection.run_command("TIME"), list)
        deadline = time.monotonic() + connection.socket.gettimeout()
        connection.send_commands(*commands)
        for _ in commands:
            assert connection.read_reply()[0] == b"subscribe" and time.monotonic() < deadline


def test_subscriber_that_does_not_read_does_not_prevent_a_shutdown(cluster, connection, key):
    def has_exited():
        connection.run_command(["PUBLISH", key, "x"])
        return gateway.process.poll() is not None

    with (start_gateway(cluster, expected_status=1) as gateway,
          RespConnection(gateway.port) as subscriber, RespConnection(gateway.port) as publisher):
        subscriber.run_command(["SUBSCRIBE", key])
        for _ in range(30):
            publisher.run_command(["PUBLISH", key, "x" * 500_000])
        subscriber.socket.recv(1, socket.MSG_PEEK)
        gateway.process.terminate()
        wait_until(has_exited)


@pytest.mark.parametrize("is_block", [False, True])
def test_repeated_publish_gets_its_first_reply(gateway, connection, other_connection, key,
                                               is_block):
    def publish_message(publisher, channel):
        key_words = ["APPLY", "ID", channel]
        if not is_block:
            return publisher.run_command([*key_words, "PUBLISH", channel, 1])
        reply = publisher.run_pipeline("MULTI", key_words, f"PUBLISH {key}:unused 1",
                                       ["PUBLISH", channel, 1], "EXEC")[-1]
        assert reply[1] == 0
        return reply[2]

    with RespConnection(gateway.port) as subscriber:
        assert publish_message(connection, f"{key}:early") == 0
        subscriber.run_pipeline(f"SUBSCRIBE {key}:early", f"SUBSCRIBE {key}:late")
        assert publish_message(connection, f"{key}:late") == 1
        assert publish_message(other_connection, f"{key}:late") == 1
        assert publish_message(connection, f"{key}:early") == 0
