"""No request that is submitted before the delivery of a loss takes effect."""

import asyncio
import gc
import itertools
import os
import pathlib
import select
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import tandemkv
from tandemkv import AsyncClient, Client, Request, RolledBackError, _native
from tandemkv.reply import read_event

STEP = Request("causal").set_field("player", "step", 1)
ZONE_STEP = Request("causal").set_field("zone", "step", 2)
REWARD = Request().set_field("player", "reward", "sword")


def consume_event(address):
    event = read_event(address)
    _native.free_event(address)
    return event


def read_player(cluster):
    with Client(cluster.config_path, default_timeout=20) as client:
        reply = client.open_session().execute_request(Request().get_record("player"))
        return reply.results[0].fields


def run_after_lost_step(cluster, run_session):
    async def run_client():
        async with AsyncClient(cluster.config_path, default_timeout=20) as client:
            session = client.open_session()
            await session.execute_request(STEP)
            cluster.restart_node(1)
            await run_session(session)
            assert read_player(cluster) == {}
            await session.execute_request(STEP)

    asyncio.run(run_client())


def test_c_api_fails_requests_until_the_event_is_taken(lossy_cluster):
    client = _native.open_client(bytes(lossy_cluster.config_path), _native.NativeOptions(20_000),
                                 None)
    session = _native.open_session(client, None)

    def run_request(request, user_data):
        _native.submit_request(session, request._make_native_request(), None, user_data)
        return consume_event(_native.take_matching_event(client, user_data, -1)).outcome

    assert isinstance(run_request(STEP, 1), tandemkv.Reply)
    lossy_cluster.restart_node(1)
    _native.submit_export(session, 2)
    select.select([_native.get_event_descriptor(client)], [], [])
    for frame in range(3, 8):
        error = run_request(REWARD, frame)
        assert (type(error), error.interrupted_by, error.lost_writes) == (RolledBackError, 2, ())
    assert read_player(lossy_cluster) == {}
    assert consume_event(_native.take_event(client, 0)).lost_writes == [1]
    assert isinstance(run_request(STEP, 8), tandemkv.Reply)
    _native.free_session(session)
    _native.free_client(client)


def test_blocking_calls_of_several_threads_all_fail(lossy_cluster, monkeypatch):
    submissions = threading.Semaphore(0)
    submit_request = _native.submit_request
    with Client(lossy_cluster.config_path, default_timeout=60) as client, \
            ThreadPoolExecutor(4) as pool:
        session = client.open_session()
        session.execute_request(STEP)
        lossy_cluster.signal_nodes(signal.SIGKILL)
        monkeypatch.setattr(_native, "submit_request",
                            lambda *arguments: (submit_request(*arguments), submissions.release()))
        futures = [pool.submit(session.execute_request, REWARD) for _ in range(4)]
        for _ in futures:
            submissions.acquire()
        lossy_cluster.start_nodes()
        assert sorted(list(future.exception().lost_writes) for future in futures) == [
            [], [], [], [1]]
        assert read_player(lossy_cluster) == {}
        session.execute_request(STEP)


def test_asyncio_fails_every_task_that_was_created_before_the_error(lossy_cluster):
    async def create_task_in_every_iteration(session):
        tasks = [asyncio.create_task(session.execute_request(ZONE_STEP))]
        unstarted_coroutine = session.execute_request(REWARD)
        while not tasks[0].done():
            tasks.append(asyncio.create_task(session.execute_request(REWARD)))
            await asyncio.sleep(0)
        errors = await asyncio.gather(tasks[0], unstarted_coroutine, *tasks[1:],
                                      return_exceptions=True)
        assert {(type(error), error.interrupted_by) for error in errors} == {(RolledBackError, 2)}
        assert [error.lost_writes for error in errors if error.lost_writes] == [[1]]
        assert [error.request_number for error in errors] == list(range(2, len(errors) + 2))

    run_after_lost_step(lossy_cluster, create_task_in_every_iteration)


def test_asyncio_reports_loss_whose_coroutine_was_cancelled(lossy_cluster):
    async def cancel_first_call(session):
        task = asyncio.create_task(session.flush_writes())
        await asyncio.sleep(0)
        task.cancel()
        with pytest.raises(RolledBackError) as error:
            await session.execute_request(REWARD)
        assert (error.value.lost_writes, error.value.interrupted_by) == ([1], 3)

    run_after_lost_step(lossy_cluster, cancel_first_call)


@pytest.mark.parametrize("cancel_coroutine", [
    lambda coroutine: None, lambda coroutine: asyncio.create_task(coroutine).cancel()])
@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_asyncio_reports_loss_whose_coroutine_never_started(lossy_cluster, cancel_coroutine):
    async def cancel_first_call(session):
        cancel_coroutine(session.flush_writes())
        await asyncio.sleep(0)
        with pytest.raises(RolledBackError) as error:
            await session.execute_request(REWARD)
        assert (error.value.lost_writes, error.value.interrupted_by) == ([1], 3)

    run_after_lost_step(lossy_cluster, cancel_first_call)


def test_loss_is_reported_once_wherever_a_signal_handler_raises(lossy_cluster):
    def flush_with_interrupt(session, point_index):
        """Raises at that one of the points at which CPython runs signal handlers, if it exists."""
        point_indexes = itertools.count()

        def raise_at_point(frame, event, argument):
            if event in ("call", "c_return") and next(point_indexes) == point_index:
                raise KeyboardInterrupt

        sys.setprofile(raise_at_point)
        try:
            session.flush_writes()
        finally:
            sys.setprofile(None)

    with Client(lossy_cluster.config_path, default_timeout=20) as client:
        sessions = [client.open_session() for _ in range(200)]
        for session in sessions:
            session.execute_request(STEP)
        lossy_cluster.restart_node(1)
        with pytest.raises(RolledBackError):
            sessions.pop().flush_writes()
        interrupt_count = 0
        gc.disable()  # An exception in a finalizer would be ignored.
        try:
            for point_index, session in enumerate(sessions):
                with pytest.raises(RolledBackError) as error:
                    try:
                        flush_with_interrupt(session, point_index)
                    except KeyboardInterrupt:
                        interrupt_count += 1
                        session.execute_request(REWARD)
                assert error.value.lost_writes == [1], point_index
                assert error.value.interrupted_by == error.value.request_number
                session.flush_writes()
        finally:
            gc.enable()
        assert 10 < interrupt_count < len(sessions)
    assert read_player(lossy_cluster) == {}


def test_keyboard_interrupt_ends_blocking_call_and_next_call_reports_loss(lossy_cluster):
    with Client(lossy_cluster.config_path, default_timeout=1000) as client:
        session = client.open_session()
        session.execute_request(STEP)
        lossy_cluster.signal_nodes(signal.SIGKILL)
        signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job ignores it.
        with pytest.raises(KeyboardInterrupt):
            threading.Timer(1, os.kill, (os.getpid(), signal.SIGINT)).start()
            session.flush_writes()
        lossy_cluster.start_nodes()
        with pytest.raises(RolledBackError) as error:
            session.execute_request(REWARD)
        assert error.value.lost_writes == [1]
        assert read_player(lossy_cluster) == {}
        session.execute_request(STEP)


GEVENT_PROGRAM = """
from gevent import monkey; monkey.patch_all()
import queue, sys, tandemkv
losses = queue.Queue()
with tandemkv.Client(sys.argv[1], default_timeout=20,
                     on_lost_writes=lambda session, lost: losses.put(lost)) as client:
    session = client.open_session()
    session.execute_request(tandemkv.Request("causal").set_field("player", "step", 1))
    print("written", flush=True)
    print(losses.get(timeout=60))
"""


def test_loss_reaches_callback_under_gevent(lossy_cluster):
    environment = {**os.environ, "PYTHONPATH": str(pathlib.Path(tandemkv.__file__).parents[1])}
    with subprocess.Popen(
            ["timeout", "100", sys.executable, "-c", GEVENT_PROGRAM, lossy_cluster.config_path],
            env=environment, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout.readline() == "written\n"
        lossy_cluster.restart_node(1)
        assert process.stdout.read() == "[1]\n"
    assert process.returncode == 0
