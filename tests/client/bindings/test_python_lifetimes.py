"""Native objects are freed after their last use, and waiting greenlets delay no other."""

import gc
import itertools
import pathlib
import subprocess
import sys

import tandemkv


def run_program(program, *arguments):
    return subprocess.check_output([sys.executable, "-c", program, *map(str, arguments)], text=True,
                                   cwd=pathlib.Path(tandemkv.__file__).parents[1], timeout=300)


FINALIZER_PROGRAM = """
import copy, gc, sys
from tandemkv import Client, Request, _native

def record_call(name):
    function = getattr(_native, name)
    setattr(_native, name, lambda address: (print(name), function(address)))

class Player:
    def __init__(self):
        self.session = copy.copy(Client(sys.argv[1], default_timeout=20).open_session())
        self.cycle = self

    def __del__(self):
        request = Request().increment_field("finalizer", "count", 1)
        print(self.session.execute_request(request).results[0].get_integer())

record_call("free_session")
record_call("free_client")
Player()
gc.collect()
"""


def test_finalizer_uses_session_of_its_reference_cycle(config_path):
    first_line, *other_lines = run_program(FINALIZER_PROGRAM, config_path).splitlines()
    assert (first_line, sorted(other_lines)) == ("1", ["free_client", "free_session"])


GEVENT_PREAMBLE = """
from gevent import monkey; monkey.patch_all()
import gevent, sys, tandemkv
from tandemkv import Request, _native
client = tandemkv.Client(sys.argv[1], default_timeout=60)
"""


def test_no_notification_is_lost_wherever_a_signal_handler_raises(config_path):
    def take_with_interrupt(point_index):
        point_indexes = itertools.count()

        def raise_at_point(frame, event, argument):
            if event in ("call", "c_return") and next(point_indexes) == point_index:
                raise KeyboardInterrupt

        sys.setprofile(raise_at_point)
        try:
            return subscription.take_notification(60)
        finally:
            sys.setprofile(None)

    with tandemkv.Client(config_path, default_timeout=20) as client, \
            client.subscribe_key("signal") as subscription:
        session = client.open_session()
        subscription.take_notification()
        gc.disable()  # An exception in a finalizer would be ignored.
        try:
            for point_index in range(60):
                session.execute_request(tandemkv.Request().set_field("signal", "x", point_index))
                try:
                    notification = take_with_interrupt(point_index)
                except KeyboardInterrupt:
                    notification = subscription.take_notification(60)
                assert notification.changes[0].value == b"%d" % point_index
        finally:
            gc.enable()


def test_greenlets_wait_without_the_thread_pool(config_path):
    program = GEVENT_PREAMBLE + """
pool = gevent.get_hub().threadpool
pool.maxsize = 1
lock = monkey.get_original("_thread", "allocate_lock")()
lock.acquire()
pool.spawn(lock.acquire)
with gevent.Timeout(60):
    subscription = client.subscribe_key("greenlets")
    subscription.take_notification()
    notification = gevent.spawn(subscription.take_notification)
    request = Request().increment_field("greenlets", "count", 1)
    replies = [gevent.spawn(client.open_session().execute_request, request) for _ in range(100)]
    print(sum(reply.get().results[0].get_integer() for reply in replies),
          notification.get().kind.name)
lock.release()
"""
    assert run_program(program, config_path) == "5050 CHANGED\n"


def test_replies_to_cancelled_greenlets_are_freed(lossy_cluster):
    program = GEVENT_PREAMBLE + """
import os, signal
free_event, freed_addresses = _native.free_event, []
_native.free_event = lambda address: (freed_addresses.append(address), free_event(address))
request = Request().increment_field("cancelled", "count", 1)
os.kill(int(sys.argv[2]), signal.SIGSTOP)
for _ in range(10):
    with gevent.Timeout(0.01, False):
        client.open_session().execute_request(request)
os.kill(int(sys.argv[2]), signal.SIGCONT)
read_count, count = 0, 0
while count != 10:
    read_count += 1
    count = client.open_session().execute_request(
        Request().get_field("cancelled", "count")).results[0].get_integer()
while client.format_metrics().count("client_pending_requests 0") == 0:
    gevent.sleep(0.01)
client.open_session().flush_writes()
read_count += 1
print(len(freed_addresses) - read_count)
"""
    process_id = (lossy_cluster.directory / "node-1" / "pid").read_text().strip()
    assert run_program(program, lossy_cluster.config_path, process_id) == "10\n"


def test_request_fails_if_no_thread_can_resolve_a_host_name(lossy_cluster, tmp_path):
    program = """
import ctypes, sys, tandemkv
with tandemkv.Client(sys.argv[1], default_timeout=10) as client:
    session = client.open_session()
    # No later thread gets its stack.
    libc, attributes = ctypes.CDLL(None), ctypes.create_string_buffer(128)
    assert libc.pthread_attr_init(attributes) == 0
    assert libc.pthread_attr_setstacksize(attributes, ctypes.c_size_t(2**60)) == 0
    assert libc.pthread_setattr_default_np(attributes) == 0
    try:
        session.execute_request(tandemkv.Request().get_record("key"))
    except tandemkv.UnavailableError as error:
        print(error)
"""
    config_path = tmp_path / "client.toml"
    config_path.write_text(lossy_cluster.config_path.read_text().replace("127.0.0.1", "localhost"))
    assert "cannot start a thread to resolve localhost" in run_program(program, config_path)
