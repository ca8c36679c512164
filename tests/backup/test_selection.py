"""`restore --prefix` and `delete-prefix` while a client moves an item between records."""

import contextlib
import itertools
import json
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import tandemkv
from tandemkv import Request

CLIENTS_ARE_STOPPED = "--clients-are-stopped"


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


def overwrite_mail(session, prefix, record_count):
    for start in range(0, record_count, 1000):
        request = Request()
        for number in range(start, start + 1000):
            request.set_field(f"{prefix}mail:{number}", "text", "changed")
        session.execute_request(request)


def export_records(cluster, prefix):
    return sorted(cluster.run_client_command("export", "--prefix", prefix).splitlines())


@pytest.mark.parametrize("changed_count, last_words", [(0, "in one transaction.\n"),
                                                       (3000, "in several requests.\n")])
def test_large_rollback_keeps_one_moved_item(cluster, session, tmp_path, changed_count, last_words):
    prefix = f"player:3:{changed_count}:"
    create_records(session, prefix, 3000)
    cluster.run_client_command("backup", tmp_path / "backup")
    expected_records = export_records(cluster, prefix)
    overwrite_mail(session, prefix, changed_count)
    with move_sword(session, prefix):
        output = cluster.run_client_command("restore", tmp_path / "backup", "--prefix", prefix,
                                            *([CLIENTS_ARE_STOPPED] if changed_count else []))
    assert output.endswith(last_words)
    assert export_records(cluster, prefix) == expected_records


def test_rollback_above_one_transaction_is_refused_without_a_change(cluster, session, tmp_path):
    prefix = "player:12:"
    create_records(session, prefix, 3000)
    cluster.run_client_command("backup", tmp_path / "backup")
    saved_records = export_records(cluster, prefix)
    overwrite_mail(session, prefix, 3000)
    present_records = export_records(cluster, prefix)
    command = ["restore", tmp_path / "backup", "--prefix", prefix]
    with pytest.raises(subprocess.CalledProcessError) as failure:
        cluster.run_client_command(*command)
    assert "no record was changed" in failure.value.stderr
    assert CLIENTS_ARE_STOPPED in failure.value.stderr
    assert export_records(cluster, prefix) == present_records
    cluster.run_client_command(*command, CLIENTS_ARE_STOPPED)
    assert export_records(cluster, prefix) == saved_records


# No reply holds the record with the larger fields.
@pytest.mark.parametrize("field_count, field_bytes", [(5000, 1), (5, 7 << 20)])
@pytest.mark.parametrize("saved_deadline, present_deadline", [(10**13, None), (None, 10**13)])
def test_rollback_of_large_record_is_one_transaction_of_its_different_fields(
        cluster, tmp_path, field_count, field_bytes, saved_deadline, present_deadline):
    key = "player:13"
    unchanged_fields = {f"save:{number}": "x" * field_bytes for number in range(field_count)}

    def import_record(deadline, **fields):
        (tmp_path / "record").write_text(json.dumps(
            {"key": key, "fields": unchanged_fields | fields, "expires_at_ms": deadline}))
        cluster.run_client_command("import", tmp_path / "record")

    import_record(saved_deadline, coins="1", lost="1", friends={"set": ["ada"]}, title="1",
                  chat={"capacity": 5, "list": ["1"]},
                  mail={"list": ["a"], "sequence_numbers": [4], "next_sequence_number": 9})
    cluster.run_client_command("backup", tmp_path / "backup")
    expected_records = export_records(cluster, key)
    import_record(present_deadline, coins="2", sword="1", friends={"set": ["bob"]},
                  title={"list": ["1"]}, chat={"capacity": 9, "list": ["1"]}, mail={"list": ["a"]})
    output = cluster.run_client_command("restore", tmp_path / "backup", "--key", key)
    assert '  "sword": "1" -> absent\n' in output and '"save:' not in output
    assert output.endswith("in one transaction.\n")
    assert export_records(cluster, key) == expected_records
    cluster.run_client_command("delete-prefix", key)


@contextlib.contextmanager
def swap_swords(cluster, keys, sword_count, timeout):
    """Moves each sword back and forth between two keys, wherever a rollback puts it."""
    is_stopped = threading.Event()

    def run_moves(client, field):
        session = client.open_session()
        for source, target in itertools.cycle([keys, keys[::-1]]):
            request = Request().require_exists(source, field).require_absent(target, field)
            with contextlib.suppress(tandemkv.TandemKVError):
                session.execute_request(request.delete_field(source, field)
                                        .set_field(target, field, 1))
            if is_stopped.is_set():
                return

    with (tandemkv.Client(cluster.config_path, default_timeout=timeout) as client,
          ThreadPoolExecutor(sword_count) as pool):
        futures = [pool.submit(run_moves, client, f"sword:{n}") for n in range(sword_count)]
        try:
            yield
        finally:
            is_stopped.set()
            for future in futures:
                future.result()


def create_bags(session, keys, sword_count, filler):
    """The rollback of each takes several requests. The first one gets the swords."""
    for key in keys:
        for start in range(0, 12000, 4000):
            request = Request()
            for number in range(start, start + 4000):
                request.set_field(key, f"trinket:{number}", filler)
            session.execute_request(request)
    for number in range(sword_count):
        session.execute_request(Request().delete_field(keys[1], f"sword:{number}")
                                .set_field(keys[0], f"sword:{number}", 1))


# A write with a short timeout passes the lease, so that only the versions show it.
@pytest.mark.parametrize("timeout", [30, 0.02])
@pytest.mark.parametrize("option, prefix", [("--prefix", "player:7:"), ("--key", "player:8:"),
                                            ("--prefix", "{player:9}:")])
def test_large_rollback_keeps_items_that_move_between_restored_records(
        cluster, session, tmp_path, option, prefix, timeout):
    sword_count = 8
    keys = [f"{prefix}{timeout}:{name}" for name in "az"]
    create_bags(session, keys, sword_count, "old")
    cluster.run_client_command("backup", tmp_path / "backup")
    create_bags(session, keys, sword_count, "new")
    with swap_swords(cluster, keys, sword_count, timeout):
        try:
            cluster.run_client_command("restore", tmp_path / "backup", CLIENTS_ARE_STOPPED,
                                       *(word for key in keys for word in (option, key)))
            expected_filler = "old"
        except subprocess.CalledProcessError as error:
            assert timeout < 1 and "in each of 10 rounds" in error.stderr
            if "it is partly restored" in error.stderr:
                return
            expected_filler = "new"
    records = "".join(export_records(cluster, f"{prefix}{timeout}:"))
    assert [records.count(f'"sword:{n}"') for n in range(sword_count)] == [1] * sword_count
    assert records.count(f'"{expected_filler}"') == 24000


def test_large_rollback_restores_every_kind_of_record(cluster, session, tmp_path):
    prefix = "player:10:"
    items = [str(number) for number in range(5000)]
    records = {
        "set": {"fields": {"a": {"set": items}}},
        "scores": {"fields": {"a": {"sorted_set": [[item, -0.0] for item in items]}}},
        "list": {"fields": {"a": {"list": items}}, "expires_at_ms": 10**13},
        "chat": {"fields": {"a": {"capacity": 6000, "list": items}}},
        "capacity": {"fields": {"a": {"capacity": 5, "list": ["1"]}}},
        "oversized": {"fields": dict.fromkeys("abcde", "x" * (7 << 20))}}

    def import_records():
        (tmp_path / "records").write_text("\n".join(
            json.dumps({"key": prefix + name, **record}) for name, record in records.items()))
        cluster.run_client_command("import", tmp_path / "records")

    import_records()
    cluster.run_client_command("backup", tmp_path / "backup")
    expected_records = export_records(cluster, prefix)
    for record in records.values():
        record["fields"]["added"] = "1"
    records["capacity"] = {"fields": {"a": {"capacity": 9, "list": ["1"]}}}
    records["oversized"]["fields"] |= dict.fromkeys("abcde", "y" * (7 << 20))
    import_records()
    output = cluster.run_client_command("restore", tmp_path / "backup", "--prefix", prefix,
                                        CLIENTS_ARE_STOPPED)
    assert output.endswith("in several requests.\n")
    assert export_records(cluster, prefix) == expected_records
    cluster.run_client_command("delete-prefix", prefix)


def test_rollback_replaces_large_collection_with_deadline(cluster, tmp_path):
    key = "player:11:visitors"

    def import_set(member_count):
        # A gateway keeps its collections in the field with the empty name.
        fields = {"": {"set": [str(number) for number in range(member_count)]}}
        (tmp_path / "record").write_text(
            json.dumps({"key": key, "fields": fields, "expires_at_ms": 10**13}))
        cluster.run_client_command("import", tmp_path / "record")

    import_set(3)
    cluster.run_client_command("backup", tmp_path / "backup")
    expected_records = export_records(cluster, key)
    import_set(65537)  # One more than a request may remove.
    cluster.run_client_command("restore", tmp_path / "backup", "--key", key)
    assert export_records(cluster, key) == expected_records


@pytest.mark.parametrize("prefix, record_count", [("player:4:", 0), ("{player:5}:", 0),
                                                  ("player:6:", 5000)])
def test_deletion_leaves_no_moved_item(cluster, session, prefix, record_count):
    create_records(session, prefix, record_count)
    with move_sword(session, prefix):
        cluster.run_client_command("delete-prefix", prefix)
    assert cluster.run_client_command("scan", prefix) == ""
