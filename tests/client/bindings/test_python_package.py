import asyncio
import os
import pathlib
import queue
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import tandemkv
from tandemkv import AsyncClient, Client, OperationKind, Request


@pytest.fixture
def client(config_path):
    with Client(config_path, default_timeout=20) as client:
        yield client


def test_returns_every_kind_of_result(client):
    session = client.open_session()
    key = "joueur:é"
    session.execute_request(
        Request("causal").set_field(key, "binary", b"\0\xff").set_field(key, "empty", "")
        .append_element(key, "chat", "one", 2).append_element(key, "chat", "two", 2)
        .append_element(key, "chat", 3, 2).set_expiry(key, 1000))
    results = session.execute_request(
        Request().get_record(key).get_field(key, "absent").get_field(key, "empty")
        .get_list_tail(key, "chat", 1).get_expiry(key)
        .add_operation(OperationKind.REQUIRE_EXISTS, key, "absent", skip_count=1)
        .delete_record(key)).results
    assert results[0].fields == {b"binary": b"\0\xff", b"empty": b"", b"chat": [b"two", b"3"]}
    assert (results[1].value, results[2].value, results[3].elements) == (None, b"", [b"3"])
    assert results[4].get_integer() / 1000 == pytest.approx(time.time() + 1000, abs=100)
    assert results[6].is_skipped


def test_request_has_every_documented_builder_function(client):
    page = (pathlib.Path(__file__).parents[3] / "docs" / "client-api.md").read_text()
    rows = page[page.index("| Builder function"):].split("\n\n")[0].splitlines()
    names = [name for row in rows for name in re.findall(r"`(\w+)`", row.split("|")[1])]
    assert names and [name for name in names if not hasattr(Request, name)] == []
    reply = client.open_session().execute_request(
        Request().set_integer("builder", "x", -7).add_operations(Request().get_record("builder")))
    assert reply.results[1].fields == {b"x": b"-7"}


def test_false_condition_raises_with_its_index(client):
    with pytest.raises(tandemkv.ConditionFailedError) as error:
        client.open_session().execute_request(
            Request().set_field("a", "field", 1).require_record("absent"))
    assert (error.value.failed_operation_index, error.value.request_number) == (1, 1)
    assert str(error.value).endswith('expected key "absent" to have a field')


def test_false_condition_names_key_field_and_value(client):
    with pytest.raises(tandemkv.ConditionFailedError,
                       match='expected field "coins" of key "poor" to be at least 80$'):
        client.open_session().execute_request(Request().require_at_least("poor", "coins", 80))


@pytest.mark.parametrize("build_request, error_class, message", [
    (lambda: Request("eventual"), ValueError, "consistency='eventual'"),
    (lambda: Request(timeout=0), ValueError, "timeout=0"),
    (lambda: Request().increment_field("key", "field", 2**63), ValueError, "integer="),
    (lambda: Request().increment_field("key", "field", 1.5), TypeError, "float"),
    (lambda: Request().set_field("key", "field", None), TypeError, "value has type NoneType"),
    (lambda: Request().set_field("", "field", 1), ValueError, "key has 0 bytes"),
    (lambda: Request().set_expiry("key", None), TypeError, "seconds is None"),
    (Request, ValueError, "no operation"),
])
def test_invalid_request_names_the_cause(client, build_request, error_class, message):
    with pytest.raises(error_class, match=message):
        client.open_session().execute_request(build_request())


def test_missing_configuration_names_the_file(tmp_path):
    with pytest.raises(tandemkv.TandemKVError, match="absent.toml"):
        Client(tmp_path / "absent.toml")


def test_threads_share_a_session(client):
    session = client.open_session()
    request = Request("causal").increment_field("threads", "count", 1)
    with ThreadPoolExecutor(8) as pool:
        replies = list(pool.map(session.execute_request, [request] * 200))
    assert all(reply.results[0].get_integer() == reply.request_number for reply in replies)


def test_closed_or_forked_client_refuses_requests(client):
    session = client.open_session()
    if (child_id := os.fork()) == 0:
        try:
            session.flush_writes()
        finally:
            os._exit(int(not isinstance(sys.exception(), tandemkv.InvalidArgumentError)))
    assert os.waitpid(child_id, 0)[1] == 0
    client.close()
    with pytest.raises(tandemkv.UnavailableError, match="closed"):
        session.flush_writes()


def test_lost_writes_reach_callback_and_next_request(lossy_cluster):
    losses = queue.Queue()
    with Client(lossy_cluster.config_path, default_timeout=20,
                on_lost_writes=lambda *loss: losses.put(loss)) as client:
        session = client.open_session()
        session.execute_request(Request().set_field("key", "field", "strong"))
        session.execute_request(Request("causal").set_field("key", "field", "causal"))
        lossy_cluster.restart_node(1)
        assert losses.get(timeout=20) == (session.id, [2])
        with pytest.raises(tandemkv.RolledBackError) as error:
            session.flush_writes()
        assert error.value.lost_writes == [2]
        reply = session.execute_request(Request().get_field("key", "field"))
        assert reply.results[0].value == b"strong"


def test_concurrent_asyncio_purchases_never_overspend(config_path, client):
    async def run_purchases():
        async with AsyncClient(config_path, default_timeout=20) as async_client:
            session = async_client.open_session()
            await session.execute_request(Request("causal").set_field("shopper", "coins", 300))
            await session.flush_writes()
            purchase = (Request().require_at_least("shopper", "coins", 10)
                        .increment_field("shopper", "coins", -10))
            outcomes = await asyncio.gather(
                *(async_client.open_session().execute_request(purchase) for _ in range(100)),
                return_exceptions=True)
            return outcomes, await session.export_token()

    outcomes, token = asyncio.run(run_purchases())
    assert sum(isinstance(outcome, tandemkv.Reply) for outcome in outcomes) == 30
    assert sum(isinstance(outcome, tandemkv.ConditionFailedError) for outcome in outcomes) == 70
    reply = client.open_session(token).execute_request(Request().get_field("shopper", "coins"))
    assert reply.results[0].get_integer() == 0


def test_asyncio_requests_run_in_the_order_of_their_calls(config_path):
    async def append_elements():
        def make_append(element):
            return Request("causal").append_element("order", "log", element, 10)

        async with AsyncClient(config_path, default_timeout=20) as client:
            session = client.open_session()
            first_task = asyncio.create_task(session.execute_request(request := make_append("a")))
            request.delete_record("order")
            asyncio.create_task(session.execute_request(make_append("b"))).cancel()
            last_reply = await session.execute_request(make_append("c").get_field("order", "log"))
            return (await first_task).request_number, last_reply

    first_number, last_reply = asyncio.run(append_elements())
    assert (first_number, last_reply.request_number) == (1, 3)
    assert last_reply.results[1].elements == [b"a", b"b", b"c"]


def test_asyncio_close_answers_waiting_and_cancelled_requests(lossy_cluster):
    async def close_during_requests():
        async with AsyncClient(lossy_cluster.config_path, default_timeout=1000) as client:
            session = client.open_session()
            tasks = [asyncio.create_task(session.execute_request(Request().delete_record("key")))
                     for _ in range(2)]
            await asyncio.sleep(0)
            tasks[0].cancel()
        with pytest.raises(tandemkv.UnavailableError):
            await tasks[1]

    lossy_cluster.signal_nodes(signal.SIGKILL)
    asyncio.run(close_during_requests())


def test_wheel_installs_without_index_and_runs(config_path, tmp_path):
    project_directory = pathlib.Path(tandemkv.__file__).parents[1]
    subprocess.run([sys.executable, "-m", "pip", "install", "--no-index", "--target", tmp_path,
                    project_directory], check=True)
    script = ("import sys, tandemkv\n"
              "session = tandemkv.Client(sys.argv[1], default_timeout=20).open_session()\n"
              "request = tandemkv.Request().increment_field('wheel', 'count', 7)\n"
              "print(session.execute_request(request).results[0].get_integer())")
    assert subprocess.check_output([sys.executable, "-c", script, config_path],
                                   env={"PYTHONPATH": str(tmp_path)}, text=True) == "7\n"


def test_wheel_build_needs_no_make(tmp_path):
    (tmp_path / "cmake").write_text('#!/bin/sh\necho "$@"; exit 1\n')
    (tmp_path / "cmake").chmod(0o755)
    result = subprocess.run(
        [sys.executable, "-B", "-c", "import build_backend; build_backend.build_library()"],
        cwd=pathlib.Path(tandemkv.__file__).parents[1], env={"PATH": str(tmp_path)},
        capture_output=True, text=True, check=False)
    assert " -G Ninja " in result.stdout


@pytest.mark.parametrize("batch_interval", [0, 0.0001, 0.001])
def test_on_warning_gets_slow_requests(config_path, batch_interval):
    async def read_asynchronously():
        async with AsyncClient(config_path, **options) as async_client:
            await async_client.open_session().execute_request(Request().get_record("slow:2"))

    warnings = queue.SimpleQueue()
    options = {"slow_request_threshold": 1e-6, "on_warning": warnings.put, "default_timeout": 20,
               "batch_interval": batch_interval, "uses_reserved_connections": True}
    with Client(config_path, **options) as client:
        client.open_session().execute_request(Request().get_record("slow:1"))
        assert "slow:1" in warnings.get(timeout=20)
    asyncio.run(read_asynchronously())
    assert "slow:2" in warnings.get(timeout=20)


def test_program_gets_every_warning_before_it_exits(config_path):
    program = """if True:
        import sys, time, tandemkv
        def print_warning(message):
            time.sleep(0.05)
            print(message, flush=True)
        with tandemkv.Client(sys.argv[1], default_timeout=20, slow_request_threshold=1e-6,
                             on_warning=print_warning) as client:
            for key in ("slow:1", "slow:2"):
                client.open_session().execute_request(tandemkv.Request().get_record(key))
    """
    output = subprocess.check_output([sys.executable, "-c", program, config_path], text=True,
                                     cwd=pathlib.Path(tandemkv.__file__).parents[1])
    assert "slow:1" in output and "slow:2" in output


@pytest.mark.parametrize("name, seconds", [
    ("batch_interval", -1), ("batch_interval", 100), ("slow_request_threshold", float("nan"))])
def test_invalid_duration_names_its_option(config_path, name, seconds):
    with pytest.raises(tandemkv.InvalidArgumentError, match=name):
        Client(config_path, **{name: seconds})
