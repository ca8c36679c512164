"""With --merge-writes, a pipeline has the replies and the effects that it has without."""

import contextlib
import random
import select
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from cutting_proxy import proxy_first_node
from gateway_process import count_requests, start_gateway
from resp_connection import Error, RespConnection
from stock_client import wait_until

FORMS = ["plain", "apply", "block"]
WRITES = ["SET K:s V", "SET K:s V NX", "SET K:s V EX 1000", "GETSET K:s V", "GETDEL K:s",
          "INCRBY K:s V", "DEL K:s K:h", "MSET K:s V other:K V", "HSET K:h V a", "HDEL K:h V",
          "HINCRBY K:h n V", "RPUSH K:l V a", "LPUSH K:l V", "LPOP K:l", "RPOP K:l 2",
          "LTRIM K:l 0 2", "SADD K:e V", "SREM K:e V", "ZADD K:z V mV", "ZINCRBY K:z -V m1",
          "ZPOPMIN K:z", "EXPIRE K:l 0", "EXPIRE K:h 1000",
          "APPLY APPEND K:h log 3 V GETPREFIX K:h l GETTAIL K:h log 2"]
# These are not merged, or fail in some states.
OTHER_COMMANDS = ["GET K:s", "HSET K:s a V", "MSETNX K:s V", "APPLY IFATLEAST K:h n 9", "SPOP K:x",
                  "SET K:s V PXAT 1", "PERSIST K:h", "PUBLISH K V", "SET idempotency:v2:a V"]
READS = ["GET K:s", "HGETALL K:h", "LRANGE K:l 0 -1", "SMEMBERS K:e", "ZRANGE K:z 0 -1 WITHSCORES",
         "GET other:K"]


@pytest.fixture
def writer(merging_gateway):
    with RespConnection(merging_gateway.port) as opened:
        yield opened


def run_writes(connection, form, writes, key_prefix):
    send_writes(connection, form, writes, key_prefix)
    return [read_write_reply(connection, form) for _ in writes]


def send_writes(connection, form, writes, key_prefix):
    """The idempotency key of a write is key_prefix and its index."""
    formats = {"plain": ["{1}"], "apply": ["APPLY ID {0} {1}"],
               "block": ["MULTI", "APPLY ID {0}", "{1}", "EXEC"]}[form]
    connection.send_commands(*(text.format(f"{key_prefix}:{index}", write)
                               for index, write in enumerate(writes) for text in formats))


def read_write_reply(connection, form):
    """Returns that of the write itself, or the first word of an error."""
    reply = [connection.read_reply() for _ in range(4 if form == "block" else 1)][-1]
    if isinstance(reply, Error):
        return reply.split()[0]
    return reply[1] if form == "block" else reply


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("record_count", [1, 200])
def test_pipeline_takes_few_requests(writer, metrics_address, key, form, record_count):
    writes = [f"HINCRBY {key}:{index % record_count} n 1" for index in range(200)]
    previous_count = count_requests(metrics_address)
    assert run_writes(writer, form, writes, key) == [
        index // record_count + 1 for index in range(200)]
    assert count_requests(metrics_address) - previous_count <= 40


@pytest.mark.parametrize("form", ["plain", "block"])
@pytest.mark.parametrize("commands", [WRITES, WRITES * 3 + OTHER_COMMANDS], ids=["writes", "mixed"])
def test_replies_and_effects_equal_those_of_single_writes(writer, connection, request, form,
                                                          commands):
    generator = random.Random(1)
    prefixes = [f"{request.node.callspec.id}:{name}" for name in ("merged", "single")]
    for pipeline_index in range(15):
        templates = [generator.choice(commands).replace("V", str(generator.randint(1, 5)))
                     .replace("K", f"K{generator.randrange(3)}") for _ in range(30)]
        outcomes = []
        for client, prefix in zip((writer, connection), prefixes):
            writes = [template.replace("K", prefix) for template in templates]
            replies = run_writes(client, form, writes, f"{prefix}:{pipeline_index}")
            if form == "block":
                # Each key has the outcome of its own write, also for a gateway that does not merge.
                for repeater in (connection, writer):
                    assert run_writes(
                        repeater, form, writes, f"{prefix}:{pipeline_index}") == replies
            outcomes.append((replies, client.run_pipeline(*(
                read.replace("K", f"{prefix}{index}") for read in READS for index in range(3)))))
        assert outcomes[0] == outcomes[1]


def test_used_keys_among_new_ones_are_not_applied_again(writer, key):
    commands = [f"APPLY ID {key}:{index} INCR {key}" for index in (1, 2, 3, 2, 4)]
    assert writer.run_pipeline(*commands) == [1, 2, 3, 2, 4]
    commands = [f"APPLY ID {key}:{index} INCR {key}" for index in (5, 6, 3, 7)]
    assert writer.run_pipeline(*commands) == [5, 6, 3, 7]
    assert writer.run_command(f"APPLY ID {key}:3 NX INCR {key}").startswith("DUPLICATE")
    assert writer.run_command(f"APPLY ID {key}:3 DECR {key}").startswith("DUPLICATE")


def test_each_key_keeps_its_time_to_live(writer, key):
    commands = [f"APPLY ID {key}:{index} PX {time_to_live_ms} INCR {key}"
                for index, time_to_live_ms in enumerate([10**6, 10**6, 1])]
    assert writer.run_pipeline(*commands) == [1, 2, 3]
    wait_until(lambda: writer.run_command(commands[2]) == 4)
    assert writer.run_command(commands[1]) == 2


def test_concurrent_pipelines_store_the_replies_that_they_got(merging_gateway, connection, key):
    writes = [f"INCR {key}"] * 10

    def run_pipelines(client_index):
        with RespConnection(merging_gateway.port) as client:
            return {prefix: run_writes(client, "apply", writes, prefix)
                    for prefix in (f"{key}:{client_index}:{index}" for index in range(10))}

    with ThreadPoolExecutor(4) as pool:
        outcomes = [item for part in pool.map(run_pipelines, range(4)) for item in part.items()]
    assert sorted(reply for _, replies in outcomes for reply in replies) == list(range(1, 401))
    for prefix, replies in outcomes:
        assert run_writes(connection, "apply", writes, prefix) == replies == sorted(replies)


def test_only_the_plain_write_to_a_strong_only_field_is_refused(writer, key):
    replies = writer.run_pipeline(f"HSET {key} a 1", f"APPLY ID {key} HSET {key} coins 1",
                                  f"HSET {key} b 1", f"DEL {key}", f"HSET {key} c 1")
    assert "strong-only" in replies.pop(3)
    assert replies == [1] * 4
    assert writer.run_command(f"HLEN {key}") == 4


def test_blocked_pop_gets_the_element_before_the_pipeline(merging_gateway, writer, key):
    with RespConnection(merging_gateway.port) as blocked:
        blocked.send_commands(f"BLPOP {key} 0")
        wait_until(lambda: writer.get_info_count("blocked_clients") == 1)
        writes = [f"INCR {{{key}}}"] * 3 + [f"RPUSH {key} a", f"LPOP {key}"]
        assert writer.run_pipeline(*writes) == [1, 2, 3, 1, None]
        assert blocked.read_reply() == [key.encode(), b"a"]


@pytest.mark.parametrize("form", FORMS)
def test_writes_before_an_unavailable_shard_run_and_later_ones_do_not(make_cluster, form):
    # The time to live of an idempotency key needs the clocks of a majority.
    cluster = make_cluster("--nodes", "3", "--shards", "2", "--set", "replica_count=1")
    with (start_gateway(cluster, "--merge-writes", "--timeout-ms", "1000") as gateway,
          RespConnection(gateway.port) as writer, RespConnection(gateway.port) as reader):
        wait_until(lambda: writer.run_pipeline("GET {0}", "GET {2}") == [None, None])
        cluster.signal_nodes(signal.SIGSTOP, 2)
        writes = ["INCR {0}"] * 3 + ["INCR {2}"] + ["INCR {0}"] * 2
        replies = run_writes(writer, form, writes, "{0}")
        cluster.signal_nodes(signal.SIGCONT, 2)
        assert replies.pop(3) in ("TRYAGAIN", "INDETERMINATE")
        assert replies == [1, 2, 3, "ABORTED", "ABORTED"]
        wait_until(lambda: reader.run_command("GET {0}") == b"3")


@contextlib.contextmanager
def time_out_merged_request(make_cluster, form, is_applied,
                            later_commands=("GET counter", "INCR behind", "INCR behind")):
    """Stops the node during the request of three increments, until the block calls resume_node."""
    cluster = make_cluster("--nodes", "1", "--shards", "1")

    def resume_node():
        proxy.delay_requests_from(None)
        proxy.cut_connections()
        cluster.signal_nodes(signal.SIGCONT)

    def has_timed_out():
        with RespConnection(gateway.port) as successor:
            return "indeterminate write" in str(successor.run_command("GET counter:last"))

    with (proxy_first_node(cluster) as (proxy, proxied_cluster),
          start_gateway(proxied_cluster, "--merge-writes", "--timeout-ms", "1000") as gateway,
          RespConnection(gateway.port) as writer, start_gateway(cluster) as other,
          RespConnection(other.port) as reader):
        wait_until(lambda: writer.run_command("GET counter") is None)
        assert reader.run_command("SET counter:last 7000000") == "OK"
        # Only the commit of keyed writes has their results.
        trigger = b"7000001" if form != "plain" else b":LAST" if is_applied else b":last"
        (proxy.drop_replies_after if is_applied else proxy.delay_requests_from)(trigger)
        send_writes(writer, form, ["INCR counter"] * 3 + ["INCR counter:last"], "id")
        writer.send_commands(*later_commands)
        assert read_write_reply(writer, form) == 1
        wait_until(lambda: proxy.delayed_requests or reader.run_command("GET counter") == b"3")
        cluster.signal_nodes(signal.SIGSTOP)
        wait_until(has_timed_out)
        if form != "block":  # The replies to MULTI and its commands need not wait.
            assert not select.select([writer.socket], [], [], 0)[0]
        yield gateway, writer, reader, resume_node


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("is_applied, expected_replies, expected_values", [
    (True, [2, 3, 7000001, b"3", "TRYAGAIN", "ABORTED"], [b"3", b"7000001", None]),
    (False, ["TRYAGAIN"] + ["ABORTED"] * 5, [b"1", b"7000000", None])])
def test_replies_after_a_timeout_wait_for_the_outcome(make_cluster, form, is_applied,
                                                      expected_replies, expected_values):
    with time_out_merged_request(make_cluster, form, is_applied) as (
            _, writer, reader, resume_node):
        resume_node()
        assert [read_write_reply(writer, write_form)
                for write_form in [form] * 3 + ["plain"] * 3] == expected_replies
        assert writer.reader.read() == b""
        assert reader.run_command("MGET counter counter:last behind") == expected_values


def test_write_that_follows_the_late_replies_runs(make_cluster):
    with time_out_merged_request(make_cluster, "plain", True, ["PING"]) as (
            _, writer, _, resume_node):
        resume_node()
        assert [writer.read_reply() for _ in range(4)] == [2, 3, 7000001, "PONG"]
        assert writer.run_command("INCR counter") == 4


def test_shutdown_does_not_wait_for_the_outcome(make_cluster):
    with time_out_merged_request(make_cluster, "plain", True) as (gateway, writer, _, resume_node):
        gateway.process.terminate()
        assert [read_write_reply(writer, "plain") for _ in range(3)] == ["INDETERMINATE"] * 3
        assert gateway.process.wait(30) == 0
        resume_node()
