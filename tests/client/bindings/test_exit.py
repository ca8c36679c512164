"""The end of a client or program corrupts no write and drops no report of a lost one."""

import asyncio
import os
import pathlib
import queue
import select
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import tandemkv
from tandemkv import AsyncClient, Client, Request, RolledBackError, _native, blocking_client
from tandemkv.reply import read_event

STEP = Request("causal").set_field("player", "step", 1)


@pytest.mark.parametrize("options", [[], ["--tls"]])
def test_c_program_writes_in_exit_handler(make_cluster, options):
    cluster = make_cluster("--nodes", "1", "--shards", "1", *options)
    program = pathlib.Path(os.environ["TANDEMKV_BIN_DIRECTORY"]).parent / "test_bin/c_exit_handler"
    assert subprocess.check_output([program, cluster.config_path], text=True).splitlines() == [
        f"code={code} last_error_code=7 has_message=1 has_metrics=1" for code in (7, 0)]
    assert cluster.run_client_command("get", "exit", "save") == "b" * 2**20 + "\n"


@pytest.fixture
def native_client(lossy_cluster):
    """A client and a session of the C API, whose request 1 was lost."""
    options = _native.NativeOptions(20_000, report_outcomes=True)
    client = _native.open_client(bytes(lossy_cluster.config_path), options, None)
    session = _native.open_session(client, None)
    _native.submit_request(session, STEP._make_native_request(), None, 1)
    _native.free_event(_native.take_matching_event(client, 1, -1))
    lossy_cluster.restart_node(1)
    select.select([_native.get_event_descriptor(client)], [], [])
    yield client, session
    _native.free_session(session)


def test_c_export_has_lost_writes(native_client):
    client, session = native_client
    export_token = _native._bind_function("export_token", _native.c_void_p, _native.c_void_p)
    error = read_event(address := export_token(session)).outcome
    _native.free_event(address)
    _native.free_client(client)
    assert (type(error), error.request_number, error.interrupted_by, error.lost_writes) == (
        RolledBackError, 2, 2, [1])


def test_freeing_c_client_prints_untaken_loss(native_client, capfd):
    _native.free_client(native_client[0])
    assert "lost 1 causal writes of session 1" in capfd.readouterr().err


def lose_writes(cluster, client, session_count):
    sessions = [client.open_session() for _ in range(session_count)]
    for session in sessions:
        session.execute_request(STEP)
    cluster.restart_node(1)
    with pytest.raises(RolledBackError):
        sessions[0].flush_writes()


@pytest.mark.parametrize("has_on_warning", [False, True])
def test_loss_is_a_warning_with_only_on_resolved(lossy_cluster, capfd, monkeypatch, has_on_warning):
    monkeypatch.setattr(blocking_client, "_CALLBACK_TIMEOUT_SECONDS", 600)
    warnings = []
    with Client(lossy_cluster.config_path, default_timeout=20, on_resolved=print,
                on_warning=warnings.append if has_on_warning else None) as client:
        lose_writes(lossy_cluster, client, 1)
    assert "lost causal writes [1] of session 1" in (
        "".join(warnings) if has_on_warning else capfd.readouterr().err)


def test_close_prints_losses_behind_blocked_callback(lossy_cluster, capfd):
    session_ids = queue.SimpleQueue()
    lock = threading.Lock()

    def record_loss(session_id, request_numbers):
        with lock:
            session_ids.put(session_id)

    with lock, Client(lossy_cluster.config_path, default_timeout=20,
                      on_lost_writes=record_loss) as client:
        lose_writes(lossy_cluster, client, 3)
    assert "lost causal writes [1] of session 3" in capfd.readouterr().err
    assert [session_ids.get(timeout=60) for _ in range(3)] == [1, 2, 3]


def test_callbacks_continue_after_system_exit(lossy_cluster, monkeypatch):
    monkeypatch.setattr(blocking_client, "_CALLBACK_TIMEOUT_SECONDS", 600)
    session_ids = []
    with Client(lossy_cluster.config_path, default_timeout=20,
                on_lost_writes=lambda session_id, _: sys.exit(session_ids.append(session_id))
                ) as client:
        lose_writes(lossy_cluster, client, 3)
    assert session_ids == [1, 2, 3]


SLOW_CALLBACK_PROGRAM = """
import sys, time, tandemkv
def print_loss(session_id, request_numbers):
    time.sleep(0.1)
    print(f"lost causal writes {request_numbers} of session {session_id}", file=sys.stderr)
client = tandemkv.Client(sys.argv[1], default_timeout=20, on_lost_writes=print_loss)
sessions = [client.open_session() for _ in range(30)]
for session in sessions:
    session.execute_request(tandemkv.Request("causal").set_field("player", "step", 1))
print("written", flush=True)
input()
try:
    sessions[0].flush_writes()
except tandemkv.RolledBackError:
    if sys.argv[2] == "close":
        client.close()
"""


@pytest.mark.parametrize("last_step", ["close", "exit"])
def test_program_with_slow_callback_reports_every_loss(lossy_cluster, last_step):
    with subprocess.Popen(
            [sys.executable, "-c", SLOW_CALLBACK_PROGRAM, lossy_cluster.config_path, last_step],
            cwd=pathlib.Path(tandemkv.__file__).parents[1], stdin=subprocess.PIPE,
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        assert process.stdout.readline() == "written\n"
        lossy_cluster.restart_node(1)
        assert "lost causal writes [1] of session 30" in process.communicate("\n")[1]


def test_asyncio_close_runs_callbacks_after_the_loop_has_ended(lossy_cluster):
    async def write_step():
        client = AsyncClient(lossy_cluster.config_path, default_timeout=20,
                             on_lost_writes=lambda *loss: losses.append(loss))
        await client.open_session().execute_request(STEP)
        return client

    losses = []
    client = asyncio.run(write_step())
    lossy_cluster.restart_node(1)
    select.select([_native.get_event_descriptor(client._get_address())], [], [])
    client.close()
    assert losses == [(1, [1])]


def test_event_loop_runs_while_async_with_waits_for_causal_writes(lossy_cluster):
    async def write_step():
        async with AsyncClient(lossy_cluster.config_path, default_timeout=20,
                               on_warning=events.append) as client:
            await client.open_session().execute_request(STEP)
            lossy_cluster.signal_nodes(signal.SIGSTOP)
            asyncio.get_running_loop().call_soon(events.append, "iteration")

    events = []
    asyncio.run(write_step())
    assert events[0] == "iteration" and "1 causal writes that may not be committed" in events[1]


def test_async_with_ends_while_the_default_executor_is_busy(config_path):
    async def close_client():
        loop = asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(1))
        closed_event = threading.Event()
        async with AsyncClient(config_path):
            job = loop.run_in_executor(None, closed_event.wait, 30)
        closed_event.set()
        return await job

    assert asyncio.run(close_client())


def test_import_names_a_library_that_lacks_a_function():
    result = subprocess.run([sys.executable, "-c", "import tandemkv"], capture_output=True,
                            cwd=pathlib.Path(tandemkv.__file__).parents[1], text=True, check=False,
                            env={**os.environ, "TANDEMKV_LIBRARY": "libm.so.6"})
    assert "ImportError: the library libm.so.6 lacks tandemkv_" in result.stderr


def test_coroutine_function_is_no_callback(config_path):
    with pytest.raises(TypeError, match="never awaited"):
        Client(config_path, on_lost_writes=asyncio.sleep)


def test_callback_that_returns_a_coroutine_hides_no_loss(lossy_cluster, capfd):
    with Client(lossy_cluster.config_path, default_timeout=20,
                on_lost_writes=lambda *loss: asyncio.sleep(0)) as client:
        lose_writes(lossy_cluster, client, 1)
    assert "lost causal writes [1] of session 1" in capfd.readouterr().err


UNCLOSED_PROGRAM = """
import atexit, sys
@atexit.register
def write_step():
    client.open_session().execute_request(tandemkv.Request("causal").set_field("player", "step", 1))
    print("written", flush=True)
    input()
import tandemkv
client = tandemkv.Client(sys.argv[1], default_timeout=20,
                         on_warning=print if sys.argv[2] == "callback" else None)
"""


@pytest.mark.parametrize("warning_target", ["callback", "standard_error"])
def test_exit_without_close_warns_of_unconfirmed_writes(lossy_cluster, warning_target):
    with subprocess.Popen(
            [sys.executable, "-c", UNCLOSED_PROGRAM, lossy_cluster.config_path, warning_target],
            cwd=pathlib.Path(tandemkv.__file__).parents[1], stdin=subprocess.PIPE,
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        assert process.stdout.readline() == "written\n"
        lossy_cluster.signal_nodes(signal.SIGSTOP)
        errors = process.communicate("\n")[1]
    lossy_cluster.signal_nodes(signal.SIGCONT)
    assert "1 causal writes that may not be committed" in errors
    assert process.returncode == 0


WORKER_PROGRAM = """
import multiprocessing, os, sys, tandemkv
def write_step():
    global client
    client = tandemkv.Client(sys.argv[1], default_timeout=20)
    client.open_session().execute_request(tandemkv.Request("causal").set_field("player", "step", 1))
    print("written", flush=True)
    os.read(input_descriptor, 1)
input_descriptor = os.dup(0)
multiprocessing.get_context("fork").Process(target=write_step).start()
"""


def test_exit_of_a_forked_worker_warns_of_unconfirmed_writes(lossy_cluster):
    with subprocess.Popen(
            [sys.executable, "-c", WORKER_PROGRAM, lossy_cluster.config_path],
            cwd=pathlib.Path(tandemkv.__file__).parents[1], stdin=subprocess.PIPE,
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        assert process.stdout.readline() == "written\n"
        lossy_cluster.signal_nodes(signal.SIGSTOP)
        errors = process.communicate("\n")[1]
    lossy_cluster.signal_nodes(signal.SIGCONT)
    assert "1 causal writes that may not be committed" in errors


FORK_SERVER_PROGRAM = """
import multiprocessing, sys, tandemkv
client = tandemkv.Client(sys.argv[1], default_timeout=20)
def write_step():
    client.open_session().execute_request(tandemkv.Request("causal").set_field("player", "step", 1))
    print("written", flush=True)
    open(sys.argv[2]).read()
if __name__ == "__main__":
    worker = multiprocessing.get_context("forkserver").Process(target=write_step)
    worker.start()
    worker.join()
"""


def test_exit_of_a_worker_warns_for_a_client_that_its_import_opened(lossy_cluster, tmp_path):
    (tmp_path / "program.py").write_text(FORK_SERVER_PROGRAM)
    os.mkfifo(tmp_path / "release")
    with subprocess.Popen(
            [sys.executable, tmp_path / "program.py", lossy_cluster.config_path,
             tmp_path / "release"],
            env={**os.environ, "PYTHONPATH": str(pathlib.Path(tandemkv.__file__).parents[1])},
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        assert process.stdout.readline() == "written\n"
        lossy_cluster.signal_nodes(signal.SIGSTOP)
        (tmp_path / "release").write_text("")
        errors = process.communicate()[1]
    lossy_cluster.signal_nodes(signal.SIGCONT)
    assert "1 causal writes that may not be committed" in errors
