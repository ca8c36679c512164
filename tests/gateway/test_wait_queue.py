"""The order, the deadlines and the cost of the commands that wait in a gateway."""

import contextlib
import pathlib
import select
import signal
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster_fixtures import reserve_ports
from cutting_proxy import proxy_first_node
from gateway_process import count_requests, start_gateway
from resp_connection import NULL_ARRAY, RespConnection
from stock_client import wait_until

# It runs until the key ARGV[1] exists.
GATE_SCRIPT = "while redis.call('EXISTS', ARGV[1]) == 0 do end"
INCREMENT_SCRIPT = "return redis.call('INCR', ARGV[1])"


@contextlib.contextmanager
def block_clients(gateway, *commands):
    """Yields one connection for each of commands, which have blocked in this order."""
    with contextlib.ExitStack() as stack:
        observer = stack.enter_context(RespConnection(gateway.port))
        wait_until(lambda: observer.get_info_count("blocked_clients") == 0)
        clients = []
        for command in commands:
            clients.append(stack.enter_context(RespConnection(gateway.port)))
            clients[-1].send_commands(command)
            wait_until(lambda: observer.get_info_count("blocked_clients") == len(clients))
        yield clients


def queue_command(gateway, stack, command):
    """Returns a connection whose command has reached the gateway's queue."""
    client = stack.enter_context(RespConnection(gateway.port))
    client.send_commands("PING", command)
    assert client.read_reply() == "PONG"
    with RespConnection(gateway.port) as other:
        for _ in range(5):  # Each is an iteration of the gateway's loop.
            other.run_command("PING")
    return client


@pytest.mark.parametrize("later_command, empty_reply", [
    ("BLPOP KEY 0.01", NULL_ARRAY), ("BRPOP KEY:other KEY 0.01", NULL_ARRAY), ("LPOP KEY", None),
    ("APPLY ID KEY RPOP KEY", None), ("LMOVE KEY KEY:other LEFT LEFT", None), ("DEL KEY", 0),
    ("LREM KEY 0 token", 0), ("EVAL return(redis.call('LPOP',ARGV[1])) 0 KEY", None),
], ids=lambda value: str(value).replace(" ", "_"))
@pytest.mark.parametrize("pusher_name", ["connection", "other_connection"])
def test_later_command_overtakes_no_blocked_client(request, gateway, connection, pusher_name,
                                                   later_command, empty_reply):
    pusher = request.getfixturevalue(pusher_name)
    for index in range(5):
        key = f"overtake:{hash(request.node.name)}:{index}"
        with block_clients(gateway, f"BLPOP {key} 0") as (blocked,):
            assert pusher.run_command(f"RPUSH {key} token") == 1
            assert connection.run_command(later_command.replace("KEY", key)) == empty_reply
            assert blocked.read_reply() == [key.encode(), b"token"]


@pytest.mark.parametrize("pop", ["ZPOPMIN KEY", "EVAL return(redis.call('ZPOPMIN',ARGV[1])) 0 KEY"],
                         ids=["command", "script"])
def test_concurrent_pops_overtake_no_blocked_client(gateway, connection, key, pop):
    stop_event = threading.Event()

    def poll_members():
        with RespConnection(gateway.port) as poller:
            while not stop_event.is_set():
                assert poller.run_command(pop.replace("KEY", key)) == []

    with (block_clients(gateway, *[f"BZPOPMIN {key} 0"] * 30) as clients,
          ThreadPoolExecutor(2) as executor):
        pollers = [executor.submit(poll_members) for _ in range(2)]
        try:
            for index, client in enumerate(clients):
                connection.run_command(f"ZADD {key} 1 {index}")
                assert client.read_reply() == [key.encode(), b"%d" % index, b"1"]
        finally:
            stop_event.set()
        for poller in pollers:
            poller.result()


@contextlib.contextmanager
def start_proxied_gateway(make_cluster, timeout_ms):
    """Yields a proxy before the only node, a gateway behind it, and another gateway's client."""
    cluster = make_cluster("--nodes", "1", "--shards", "1")
    with (proxy_first_node(cluster) as (proxy, proxied_cluster),
          start_gateway(proxied_cluster, "--timeout-ms", str(timeout_ms)) as gateway,
          start_gateway(cluster) as other, RespConnection(other.port) as remote):
        yield proxy, gateway, remote


@pytest.mark.parametrize("command, expected_reply", [
    ("LREM jobs 0 token", 0), ("APPLY ID id LREM jobs 0 token", 0),
    ("EVAL redis.call('SET','jobs',ARGV[1]) 0 token", None)], ids=["plain", "keyed", "script"])
def test_removal_in_transit_leaves_new_item_to_blocked_client(make_cluster, command,
                                                              expected_reply):
    with (start_proxied_gateway(make_cluster, 60000) as (proxy, gateway, remote),
          block_clients(gateway, "BLPOP jobs 0") as (blocked,),
          RespConnection(gateway.port) as remover):
        assert remover.run_command("SET other 1") == "OK"  # The first write learns the settings.
        proxy.delay_requests_from(b"token")
        remover.send_commands(command)
        wait_until(lambda: proxy.delayed_requests)
        assert remote.run_command("RPUSH jobs token") == 1
        proxy.release_requests()
        assert remover.read_reply() == expected_reply
        assert blocked.read_reply() == [b"jobs", b"token"]


@pytest.mark.parametrize("push, pop, read, has_left", [
    ("RPUSH jobs a b", "BLPOP", "LRANGE jobs 0 -1", True),
    ("RPUSH jobs a b", "BRPOP", "LRANGE jobs 0 -1", True),
    ("ZADD jobs 0.1 a 2 b", "BZPOPMIN", "ZRANGE jobs 0 -1 WITHSCORES", True),
    ("RPUSH jobs a b", "BLPOP", "LRANGE jobs 0 -1", False)])
def test_pop_whose_commit_times_out_loses_no_item(make_cluster, push, pop, read, has_left):
    def has_timed_out():
        with RespConnection(gateway.port) as successor:
            return "indeterminate write" in str(successor.run_command(read))

    with (start_proxied_gateway(make_cluster, 1000) as (proxy, gateway, remote),
          RespConnection(gateway.port) as worker):
        wait_until(lambda: worker.run_command(read) == [])
        assert worker.run_command(push) == 2
        items = remote.run_command(read)
        # Only the commit starts with a condition on the version, which is operation kind 121.
        proxy.drop_replies_after(b"\x79\x04jobs".upper())
        worker.send_commands(f"{pop} jobs 0")
        wait_until(lambda: remote.run_command(read) != items)
        wait_until(has_timed_out)
        if has_left:
            worker.socket.shutdown(socket.SHUT_WR)
        proxy.cut_connections()
        if has_left:
            assert worker.read_reply().startswith("TRYAGAIN")
            assert remote.run_command(read) == items
        else:
            assert worker.read_reply() == [b"jobs", b"a"]
            assert remote.run_command(read) == [b"b"]


def test_causal_write_to_key_of_blocked_client_takes_strong_path(gateway, connection):
    key = "causal"
    others = [f"HSET {key}:{index} state 1" for index in range(8)]  # They span several shards.
    with block_clients(gateway, f"BLPOP {key} 0") as (blocked,):
        replies = connection.run_pipeline("CONSISTENCY CAUSAL", "MULTI", *others,
                                          f"RPUSH {key} job", "EXEC")
        assert replies[-1] == [1] * 9
        assert blocked.read_reply() == [key.encode(), b"job"]


def test_clients_with_different_keys_are_served_in_order(gateway, connection, key):
    commands = [f"BLPOP {key}:a {key} 0", f"BRPOPLPUSH {key} {key}:b 0", f"BLPOP {key} 0",
                f"APPLY ID {key} BRPOP {key} {key}:c {key} 0"]
    with block_clients(gateway, *commands) as clients:
        assert connection.run_pipeline(f"RPUSH {key} 1 2 3 4 5", f"LRANGE {key} 0 -1") == [
            5, [b"3"]]
        assert [client.read_reply() for client in clients] == [
            [key.encode(), b"1"], b"5", [key.encode(), b"2"], [key.encode(), b"4"]]


@pytest.mark.parametrize("push", ["LPUSH KEY a", "EVAL redis.call('LPUSH',ARGV[1],'a') 0 KEY"],
                         ids=["command", "script"])
def test_blocked_client_is_served_before_the_next_push(gateway, connection, key, push):
    with block_clients(gateway, f"BLPOP {key} 0") as (blocked,):
        assert connection.run_pipeline(push.replace("KEY", key), f"LPUSH {key} b")[1] == 1
        assert blocked.read_reply() == [key.encode(), b"a"]


def test_failed_move_passes_its_element_to_the_next_client(gateway, connection, key):
    connection.run_command(f"SET {key}:string text")
    with block_clients(gateway, f"BRPOPLPUSH {key} {key}:string 0",
                       f"BRPOPLPUSH {key} {key}:list 0") as (first, second):
        assert connection.run_pipeline(f"LPUSH {key} a", f"LRANGE {key}:list 0 -1") == [1, [b"a"]]
        assert first.read_reply().startswith("WRONGTYPE")
        assert second.read_reply() == b"a"


@pytest.mark.parametrize("moves, last_index", [([(1, 2), (2, 3)], 3), ([(2, 3), (1, 2)], 3),
                                               ([(1, 2), (2, 1)], 1), ([(1, 1), (1, 2)], 2)],
                         ids=["linked", "linked_in_reverse", "circular", "rotation"])
def test_push_is_answered_after_the_moves_that_it_starts(gateway, connection, other_connection,
                                                         key, moves, last_index):
    with block_clients(gateway, *(f"BLMOVE {key}:{source} {key}:{target} RIGHT LEFT 0"
                                  for source, target in moves)):
        assert connection.run_command(f"RPUSH {key}:1 a") == 1
        assert other_connection.run_pipeline(*(f"LLEN {key}:{index}" for index in (3, 2, 1))) == [
            int(index == last_index) for index in (3, 2, 1)]


def test_pop_behind_a_blocked_client_reports_its_own_errors(gateway, connection, key):
    with block_clients(gateway, f"BLPOP {key} 0"):
        assert connection.run_command(f"BLMOVE {key} other UP LEFT 0") == "ERR syntax error"
        assert connection.run_pipeline(f"SET {key} text", f"BLPOP {key} 0")[1].startswith(
            "WRONGTYPE")


def test_idle_pops_cost_no_requests(cluster, key):
    metrics_address = f"127.0.0.1:{reserve_ports(1)}"
    keys = [f"{key}:{index}" for index in range(8)]
    with (start_gateway(cluster, "--metrics-address", metrics_address) as gateway,
          block_clients(gateway, ["BRPOP", *keys, 0]), contextlib.ExitStack() as stack):
        workers = [stack.enter_context(RespConnection(gateway.port)) for _ in range(300)]
        request_count = count_requests(metrics_address)
        assert request_count > 0
        for worker in workers:
            worker.send_commands(["BRPOP", *keys, 2])
        assert all(worker.read_reply() == NULL_ARRAY for worker in workers)
        assert count_requests(metrics_address) - request_count < len(workers)


def test_pop_that_gets_no_turn_ends_at_its_deadline(make_cluster):
    cluster = make_cluster("--nodes", "2", "--shards", "2", "--set", "replica_count=1")
    with (start_gateway(cluster, "--timeout-ms", "6000") as gateway,
          RespConnection(gateway.port) as connection, contextlib.ExitStack() as stack):
        connection.run_pipeline("RPUSH {0}jobs a b", "EXISTS {2}active")
        cluster.signal_nodes(signal.SIGSTOP, 2)
        stack.callback(cluster.signal_nodes, signal.SIGCONT, 2)
        mover = queue_command(gateway, stack, "BRPOPLPUSH {0}jobs {2}active 0")
        error, length = connection.run_pipeline("BLPOP {0}jobs 0.01", "RPUSH {0}jobs c")
        assert error.startswith("TRYAGAIN overloaded") and length == 3
        cluster.signal_nodes(signal.SIGCONT, 2)
        reply = mover.read_reply()
        # The pop's deadline and the report of an outage (H6) both come after half of the timeout.
        if isinstance(reply, str) and reply.startswith("TRYAGAIN unavailable"):
            new_mover = stack.enter_context(RespConnection(gateway.port))
            reply = new_mover.run_command("BRPOPLPUSH {0}jobs {2}active 0")
        assert reply == b"c"
        assert connection.run_command("LRANGE {0}jobs 0 -1") == [b"a", b"b"]


def test_pop_of_a_closed_connection_takes_no_element(connection, other_connection, key):
    connection.run_command(f"RPUSH {key} job")
    other_connection.send_commands(["EVAL", GATE_SCRIPT, 0, f"{key}:gate"], f"BLPOP {key} 0")
    other_connection.socket.shutdown(socket.SHUT_WR)
    connection.run_command(f"SET {key}:gate 1")
    assert other_connection.read_reply() is None
    assert other_connection.read_reply().startswith("TRYAGAIN")
    assert connection.run_command(f"LLEN {key}") == 1


@pytest.mark.parametrize("holder_count, key_count", [(1, 1), (16, 0)], ids=["key", "processes"])
def test_waiting_script_of_a_closed_connection_never_runs(gateway, connection, key, holder_count,
                                                          key_count):
    keys = [key_count, *[key] * key_count]
    with contextlib.ExitStack() as stack:
        for _ in range(holder_count):
            queue_command(gateway, stack, ["EVAL", GATE_SCRIPT, *keys, f"{key}:gate"])
        closing, staying = (queue_command(gateway, stack, ["EVAL", INCREMENT_SCRIPT, *keys, key])
                            for _ in range(2))
        closing.socket.shutdown(socket.SHUT_WR)
        assert closing.read_reply().startswith("TRYAGAIN")
        connection.run_command(f"SET {key}:gate 1")
        assert staying.read_reply() == 1


def test_waiting_script_never_runs_after_its_deadline(cluster, connection, key):
    """Its deadline is at 3 s, and the three scripts before it take at least 1.2 s each."""
    script = """local function get_time() local t = redis.call('TIME') return t[1] + t[2] / 1e6 end
                local deadline = get_time() + 1.2
                while get_time() < deadline do end"""
    with (start_gateway(cluster, "--script-timeout-ms", "2000", "--timeout-ms", "1000") as gateway,
          contextlib.ExitStack() as stack):
        holders = [queue_command(gateway, stack, ["EVAL", script, 1, key]) for _ in range(3)]
        late = queue_command(gateway, stack, ["EVAL", INCREMENT_SCRIPT, 1, key, key])
        assert late.read_reply().startswith("TRYAGAIN overloaded")
        assert all(select.select([holder.socket], [], [], 30)[0] for holder in holders)
        assert connection.run_command(f"EXISTS {key}") == 0


def test_scripts_that_wait_for_a_worker_hold_no_copy_of_their_source(make_cluster, key):
    def get_resident_bytes():
        return int(pathlib.Path(f"/proc/{gateway.process.pid}/statm").read_text().split()[1]) << 12

    cluster = make_cluster("--nodes", "1", "--shards", "1")
    script = f"--{'x' * 2**20}\nreturn 1"
    with (start_gateway(cluster, "--timeout-ms", "60000") as gateway,
          RespConnection(gateway.port) as connection, contextlib.ExitStack() as stack):
        sha1 = connection.run_command(["SCRIPT", "LOAD", script])
        cluster.signal_nodes(signal.SIGSTOP)
        stack.callback(cluster.signal_nodes, signal.SIGCONT)
        for _ in range(16):  # They take all workers.
            queue_command(gateway, stack, ["EVAL", "return redis.call('GET', ARGV[1])", 0, key])
        start_bytes = get_resident_bytes()
        for _ in range(200):
            queue_command(gateway, stack, ["EVALSHA", sha1, 0])
        assert get_resident_bytes() - start_bytes < 100 * 2**20
