"""`restore --prefix` and `delete-prefix` while a client moves an item to ever new records."""

import contextlib
import itertools
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import tandemkv
from tandemkv import Request


@pytest.fixture(scope="module")
def cluster(make_cluster):
    return make_cluster("--nodes=3", "--shards=4")


@pytest.fixture
def session(cluster):
    with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
        yield client.open_session()


@contextlib.contextmanager
def move_sword(session, prefix):
    """Moves it from bag:0 on, until the block ends or a command has taken it."""
    has_moved, is_stopped = threading.Event(), threading.Event()

    def run_moves():
        with contextlib.suppress(tandemkv.ConditionFailedError):
            for source, target in itertools.pairwise(f"{prefix}bag:{n}" for n in itertools.count()):
                request = Request().require_exists(source, "sword").delete_field(source, "sword")
                session.execute_request(request.set_field(target, "sword", 1))
                has_moved.set()
                if is_stopped.is_set():
                    return

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(run_moves)
        try:
            assert has_moved.wait(30)
            yield
        finally:
            is_stopped.set()
            future.result()


def create_records(session, prefix, record_count):
    session.execute_request(Request().set_field(f"{prefix}bag:0", "sword", 1))
    for start in range(0, record_count, 1000):
        request = Request()
        for number in range(start, start + 1000):
            request.set_field(f"{prefix}mail:{number}", "text", "hello")
        session.execute_request(request)


@pytest.mark.parametrize("prefix", ["player:1:", "{player:2}:"])
def test_rollback_keeps_one_moved_item(cluster, session, tmp_path, prefix):
    create_records(session, prefix, 0)
    cluster.run_client_command("backup", tmp_path / "backup")
    for _ in range(3):
        with move_sword(session, prefix):
            output = cluster.run_client_command("restore", tmp_path / "backup", "--prefix", prefix)
        assert output.endswith("in one transaction.\n")
        assert cluster.run_client_command("scan", prefix) == f"{prefix}bag:0\n"


def test_rollback_in_several_requests_reports_new_record(cluster, session, tmp_path):
    create_records(session, "player:3:", 3000)
    cluster.run_client_command("backup", tmp_path / "backup")
    for _ in range(3):
        try:
            with move_sword(session, "player:3:"):
                cluster.run_client_command("restore", tmp_path / "backup", "--prefix", "player:3:")
        except subprocess.CalledProcessError as error:
            assert "another client has created key" in error.stderr
        else:  # The rollback has deleted the sword's record before its next move.
            assert len(cluster.run_client_command("scan", "player:3:bag").splitlines()) == 1
        output = cluster.run_client_command("restore", tmp_path / "backup", "--prefix", "player:3:")
        assert output.endswith("in several requests.\n")
        assert cluster.run_client_command("scan", "player:3:bag") == "player:3:bag:0\n"


@pytest.mark.parametrize("prefix, record_count", [("player:4:", 0), ("{player:5}:", 0),
                                                  ("player:6:", 5000)])
def test_deletion_leaves_no_moved_item(cluster, session, prefix, record_count):
    create_records(session, prefix, record_count)
    with move_sword(session, prefix):
        cluster.run_client_command("delete-prefix", prefix)
    assert cluster.run_client_command("scan", prefix) == ""
