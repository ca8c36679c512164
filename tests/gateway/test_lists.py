"""What test_differential.py cannot compare: size, the lists of earlier releases, and blocking."""

import contextlib
import socket

import pytest

from resp_connection import NULL_ARRAY, RespConnection


def test_list_has_no_capacity(connection, key):
    assert connection.run_pipeline(*[["RPUSH", key, *range(1024)]] * 64)[-1] == 65536
    assert connection.run_pipeline(f"RPUSH {key} z", f"LPUSH {key} a", f"LRANGE {key} 0 1",
                                   f"RPOP {key} 2") == [65537, 65538, [b"a", b"0"], [b"z", b"1023"]]


@pytest.mark.parametrize("first_push", ["LPUSH", "RPUSH"])
@pytest.mark.parametrize("elements", [[b"%d" % index for index in range(4080)],
                                      [b"a" * 2**23, b"b"]], ids=["many", "large"])
def test_push_can_fill_a_request(connection, key, first_push, elements):
    assert connection.run_pipeline([first_push, key, "first"], ["RPUSH", key, *elements],
                                   ["LPOP", key, 5000]) == [1, len(elements) + 1,
                                                            [b"first", *elements]]
    assert connection.run_pipeline(["APPLY", "ID", key, first_push, key, *elements],
                                   [f"{first_push[0]}POP", key, 5000])[1] == elements[::-1]


@pytest.mark.parametrize("push, order", [("LPUSH", b"newest_first"), ("RPUSH", b"oldest_first")])
def test_new_list_has_the_layout_of_earlier_releases(connection, key, push, order):
    connection.run_command(f"{push} {key} a b c")
    assert connection.run_command(["APPLY", "GET", key, "list_order", "GETTAIL", key, "", 2]) == [
        order, [b"b", b"c"]]


@pytest.mark.parametrize("push", ["LPUSH", "RPUSH"])
@pytest.mark.parametrize("arguments, error", [(":absent 0", "no such key"), (" 2", "out of range"),
                                              (" -3", "out of range")])
def test_failed_lset_aborts_its_block(connection, key, push, arguments, error):
    connection.run_command(f"{push} {key} a b")
    reply = connection.run_pipeline("MULTI", f"SET {key}:other 1", f"LSET {key}{arguments} x",
                                    "EXEC")[-1]
    assert "EXECABORT" in reply and error in reply
    assert connection.run_command(f"EXISTS {key}:other") == 0


def test_search_and_insertion_in_a_long_list(connection, key):
    connection.run_pipeline(*(["RPUSH", key, *range(start, start + 1000)]
                              for start in range(0, 9000, 1000)))
    *replies, error, length = connection.run_pipeline(
        f"LPOS {key} 2000", f"LPOS {key} 999 RANK -1", f"LPOS {key} 1500 MAXLEN 1500",
        f"LINSERT {key} BEFORE 6000 a", f"LRANGE {key} 5999 6001", f"LINSERT {key} AFTER 4500 b",
        f"LLEN {key}")
    assert replies == [2000, 999, None, 9001, [b"5999", b"a", b"6000"]]
    assert "at most 4000" in error and length == 9001


def test_list_that_an_earlier_release_stored_in_reverse(connection, key):
    connection.run_command(f"APPLY SET {key} list_order newest_first")
    connection.run_pipeline(*(["APPLY", "APPEND", key, "", 65536, element] for element in "cbcb"))
    assert connection.run_pipeline(
        f"LRANGE {key} 0 1", f"LPUSH {key} a", f"RPUSH {key} d e f", f"LREM {key} -1 b",
        f"LSET {key} 2 x", f"LTRIM {key} 0 -2", f"RPOP {key}", f"TYPE {key}", f"LPOP {key} 9",
        f"EXISTS {key}") == [[b"b", b"c"], 5, 8, 1, "OK", "OK", b"e", "list",
                             [b"a", b"b", b"x", b"c", b"d"], 0]


def test_each_blocked_connection_gets_one_element(gateway, second_gateway, connection, key):
    with contextlib.ExitStack() as stack:
        workers = [stack.enter_context(RespConnection(server.port))
                   for server in (gateway, second_gateway) * 5]
        for worker in workers:
            worker.send_commands(f"LLEN {key}", f"BLPOP {key}:other {key} 0")
            assert worker.read_reply() == 0
        assert connection.run_command(f"BLPOP {key}:other {key} 0.01") == NULL_ARRAY
        for index in range(5):
            connection.run_command(["RPUSH", key, index, index + 5])
        assert sorted(int(worker.read_reply()[1]) for worker in workers) == list(range(10))


@pytest.mark.parametrize("pop, push, reply", [
    ("BLPOP {0} 0", "RPUSH {0} a", [b"KEY", b"a"]),
    ("BLMOVE {0} {0}:target LEFT LEFT 0", "RPUSH {0} a", b"a"),
    ("BZPOPMIN {0} 0", "ZADD {0} 1 a", [b"KEY", b"a", b"1"]),
    ("BLMOVE {0} {0}:string LEFT LEFT 0", "RPUSH {0} a", "WRONGTYPE"),
], ids=["list", "move", "sorted_set", "wrong_destination"])
def test_blocked_pop_outlasts_a_key_of_another_type(gateway, connection, key, pop, push, reply):
    reads = [f"EXISTS {key}", "SESSION FLUSH"] * 50  # Each takes an iteration of the gateway.
    with RespConnection(gateway.port) as worker:
        worker.send_commands(f"SET {key}:string 1", pop.format(key))
        assert worker.read_reply() == "OK"
        connection.run_pipeline(*reads, f"SET {key} 1", *reads, f"DEL {key}", push.format(key))
        assert str(reply).replace("KEY", key) in str(worker.read_reply())


@pytest.mark.parametrize("first_pop, second_pop, push", [
    ("BLPOP KEY 0", "BZPOPMIN KEY 0", "ZADD KEY 1 a"),
    ("bzpopmax KEY 0", "BLMOVE KEY KEY:target LEFT LEFT 0", "RPUSH KEY a"),
    ("BLPOP KEY\nb 0", "BLPOP KEY b 0", "RPUSH KEY a"),
], ids=["sorted_set", "list", "line_break"])
def test_blocked_pop_hides_no_item_from_a_different_pop(gateway, connection, key, first_pop,
                                                        second_pop, push):
    with RespConnection(gateway.port) as first, RespConnection(gateway.port) as second:
        for worker, pop in ((first, first_pop), (second, second_pop)):
            worker.send_commands("PING", pop.replace("KEY", key).split(" "))
            assert worker.read_reply() == "PONG"
            connection.run_pipeline(*[f"EXISTS {key}", "SESSION FLUSH"] * 50)  # The pop blocks.
        assert connection.run_command(push.replace("KEY", key)) == 1
        assert b"a" in second.read_reply()


def test_connection_that_ends_while_blocked_takes_no_element(connection, other_connection, key):
    other_connection.send_commands(f"BLPOP {key} 0", f"SET {key}:done 1")
    other_connection.socket.shutdown(socket.SHUT_WR)
    assert other_connection.read_reply().startswith("TRYAGAIN")
    assert other_connection.read_reply().startswith("ABORTED")
    assert connection.run_pipeline(f"RPUSH {key} a", f"LLEN {key}", f"EXISTS {key}:done") == [
        1, 1, 0]


@pytest.mark.parametrize("command_count", [300, 100_000])
def test_closed_connection_that_is_not_being_read_takes_no_element(
        connection, second_gateway, other_connection, key, command_count):
    """With the larger count, the FIN waits behind the input."""
    other_connection.send_commands(f"BLPOP {key} 0")
    other_connection.socket.setblocking(False)
    other_connection.socket.send(b"PING\r\n" * command_count)
    other_connection.socket.settimeout(30)
    other_connection.socket.shutdown(socket.SHUT_WR)
    # Each is an iteration of the pop's gateway, so the pop finds the list empty, and blocks.
    with RespConnection(second_gateway.port) as neighbor:
        for _ in range(100):
            neighbor.run_command(f"LLEN {key}")
    connection.run_command(f"RPUSH {key} a")
    assert other_connection.read_reply().startswith("TRYAGAIN")
    assert connection.run_command(f"LLEN {key}") == 1


def test_blocked_pop_waits_before_large_commands(connection, key):
    assert connection.run_pipeline(
        f"BLPOP {key} 0.5", *[["SET", f"{key}:save", "x" * 2**20]] * 3) == [NULL_ARRAY, *["OK"] * 3]


def test_blocked_pop_waits_before_many_commands(connection, key):
    text = b"x" * 200
    assert connection.run_pipeline(
        f"INCR {key}:count", f"BLPOP {key} 2", *[["ECHO", text]] * 3000) == [
        1, NULL_ARRAY, *[text] * 3000]


def test_resend_pops_nothing(default_connection, key):
    default_connection.run_command(f"APPLY ID {key} RPUSH {key} a b c d")
    for command in (f"LPOP {key}", f"BLPOP {key} 0", f"LMOVE {key} {key}:2 LEFT LEFT"):
        assert "needs an idempotency key" in default_connection.run_command(command)
        first, second = default_connection.run_pipeline(
            *[["APPLY", "ID", command, *command.split()]] * 2)
        assert first == second
    assert default_connection.run_command(f"LRANGE {key} 0 -1") == [b"d"]


def test_blocked_repeat_gets_the_element_of_its_first_send(gateway, connection, key):
    with contextlib.ExitStack() as stack:
        workers = [stack.enter_context(RespConnection(gateway.port)) for _ in range(3)]
        for worker, name in zip(workers, ("first", "other", "first")):
            worker.send_commands(f"LLEN {key}", f"APPLY ID {key}:{name} BLPOP {key} 0")
            assert worker.read_reply() == 0
            # This pop follows the worker's first attempt, since pops of one list take turns.
            assert connection.run_command(f"BLPOP {key} 0.01") == NULL_ARRAY
        connection.run_command(f"RPUSH {key} job")
        assert [worker.read_reply() for worker in workers[::2]] == [[key.encode(), b"job"]] * 2


@pytest.mark.parametrize("first_push", ["LPUSH", "RPUSH"])
@pytest.mark.parametrize("push", ["LPUSH", "RPUSH"])
def test_script_moves_more_jobs_than_a_request_has_operations(connection, key, first_push, push):
    script = f"""local jobs = redis.call('ZRANGEBYSCORE', KEYS[1], 0, '+inf')
                 redis.call('{push}', KEYS[2], unpack(jobs, 1, 2001))
                 redis.call('{push}', KEYS[2], unpack(jobs, 2002))
                 redis.call('ZREMRANGEBYSCORE', KEYS[1], 0, '+inf')
                 return redis.call('LLEN', KEYS[2])"""
    jobs = [b"", *(b"job:%d" % index for index in range(1, 7000))]
    for first in range(0, len(jobs), 1000):
        words = (word for index in range(first, first + 1000) for word in (index, jobs[index]))
        assert connection.run_command(["ZADD", f"{key}:due", *words]) == 1000
    assert connection.run_command(f"{first_push} {key} old") == 1
    assert connection.run_command(
        ["APPLY", "ID", key, "EVAL", script, 2, f"{key}:due", key]) == len(jobs) + 1
    assert connection.run_pipeline(f"LRANGE {key} 0 -1", f"EXISTS {key}:due") == [
        [*reversed(jobs), b"old"] if push == "LPUSH" else [b"old", *jobs], 0]
