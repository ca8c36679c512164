"""A request of a command that has ended arrives after a later command, and has no effect."""

import contextlib
import json
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster_fixtures import BIN_DIRECTORY, run_cluster
from cutting_proxy import CuttingProxy
from operations_support import read_logs, wait_until


@pytest.fixture
def cluster():
    with run_cluster("--nodes=1", "--shards=1") as started:
        yield started


@contextlib.contextmanager
def delay_request(cluster, trigger, *arguments, is_killed=True, exit_status=0,
                  signal_number=signal.SIGKILL):
    """Delivers the command's first request that contains trigger only after the body has run."""
    address = json.loads(cluster.run_client_command("status", "--json"))["nodes"][0]["address"]
    with CuttingProxy(int(address.split(":")[1])) as proxy:
        config_path = cluster.directory / "proxy.toml"
        config_path.write_text(
            cluster.config_path.read_text().replace(address, f"127.0.0.1:{proxy.port}"))
        proxy.delay_requests_from(trigger)
        with subprocess.Popen([BIN_DIRECTORY / "tandemkv", *arguments, "--config", config_path],
                              env=cluster.environment) as command:
            wait_until(lambda: proxy.delayed_requests)
            node_socket = next(iter(proxy.delayed_requests))
            command.send_signal(signal.SIGSTOP)
            try:
                proxy.delay_requests_from(None)
                if is_killed:
                    proxy.cut_connections("rst", "open")
                    command.send_signal(signal_number)
                    command.send_signal(signal.SIGCONT)
                    assert command.wait() == -signal_number
                yield
                node_socket.sendall(proxy.delayed_requests[node_socket])
                del proxy.delayed_requests[node_socket]
            finally:
                command.send_signal(signal.SIGCONT)
            if is_killed:
                node_socket.settimeout(60)
                assert node_socket.recv(1), "the node has not answered the request"
            else:
                assert command.wait() == exit_status


@pytest.mark.parametrize("later_value", ['["coins"]', '["coins", "gems"]'])
def test_config_set_does_not_revert_a_later_one(cluster, later_value):
    cluster.run_client_command("config", "set", 'strong_only_fields=["coins"]')
    with delay_request(cluster, b"change_map", "config", "set", "strong_only_fields=[]"):
        cluster.run_client_command("config", "set", f"strong_only_fields={later_value}")
    value = cluster.run_client_command("config", "get", "strong_only_fields")
    assert json.loads(value) == json.loads(later_value)


def test_throttle_does_not_follow_its_later_end(cluster):
    with delay_request(cluster, b"entries_per_second", "shard", "throttle", "0", "0"):
        cluster.run_client_command("shard", "throttle", "0")
    wait_until(lambda: read_logs(cluster).count('operator command "throttle"') == 2)
    assert "another throttle command" in read_logs(cluster)


def test_concurrent_config_sets_all_complete(cluster):
    assignments = ['strong_only_fields=["coins"]', "failure_timeout=3s", "lock_timeout=3s"]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda text: cluster.run_client_command("config", "set", text), assignments))
    assert "coins" in cluster.run_client_command("config", "get", "strong_only_fields")
    for name in ("failure_timeout", "lock_timeout"):
        assert "3s" in cluster.run_client_command("config", "get", name)


def make_commands(cluster, owner):
    """Returns commands that each give the record player:1 a state which depends on owner."""
    backup_path, lines_path = cluster.directory / f"{owner}.backup", cluster.directory / owner
    cluster.run_client_command("set", "player:1", "owner", owner)
    cluster.run_client_command("backup", backup_path)
    cluster.run_client_command("export", lines_path)
    return {"restore": ["restore", "--overwrite", backup_path], "import": ["import", lines_path],
            "rollback": ["restore", "--key", "player:1", backup_path],
            "deletion": ["delete-prefix", "player:"]}


@pytest.mark.parametrize("first_name, second_name", [
    ("restore", "restore"), ("import", "rollback"), ("rollback", "import"),
    ("deletion", "restore"), ("import", "deletion")])
def test_write_does_not_undo_a_later_command(cluster, first_name, second_name):
    first, second = make_commands(cluster, "alice"), make_commands(cluster, "bob")
    if second_name == "deletion":  # It then finds no key to delete.
        cluster.run_client_command(*second[second_name])
    with delay_request(cluster, b"player:1" if first_name == "deletion" else b"alice",
                       *first[first_name]):
        cluster.run_client_command(*second[second_name])
        expected_lines = cluster.run_client_command("export")
    assert cluster.run_client_command("export") == expected_lines
    assert ("bob" in expected_lines) == (second_name != "deletion")


@pytest.mark.parametrize("name, signal_number", [
    ("import", signal.SIGTERM), ("restore", signal.SIGTERM), ("import", signal.SIGKILL),
    ("restore", signal.SIGKILL), ("rollback", signal.SIGKILL)])
def test_write_of_interrupted_command_does_not_undo_a_later_write(cluster, name, signal_number):
    # A client's first request has no term and is refused, so this record fills that request.
    for field in ("save", "replay"):
        cluster.run_client_command("set", "guild:1", field, "a" * 100000)
    commands = make_commands(cluster, "alice")
    cluster.run_client_command("set", "player:1", "owner", "bob")
    with delay_request(cluster, b"alice", *commands[name], signal_number=signal_number):
        cluster.run_client_command("set", "player:1", "owner", "carol")
    assert cluster.run_client_command("get", "player:1", "owner") == "carol\n"


def test_import_repeats_a_request_whose_record_was_written_meanwhile(cluster):
    commands = make_commands(cluster, "alice")
    with delay_request(cluster, b"alice", *commands["import"], is_killed=False):
        cluster.run_client_command("set", "player:1", "owner", "bob")
    assert cluster.run_client_command("get", "player:1", "owner") == "alice\n"


@pytest.mark.parametrize("name", ["import", "rollback"])
def test_running_command_completes_beside_a_later_one(cluster, name):
    commands = make_commands(cluster, "alice")
    cluster.run_client_command("set", "player:1", "owner", "bob")
    with delay_request(cluster, b"alice", *commands[name], is_killed=False):
        cluster.run_client_command("delete-prefix", "guild:")
    assert cluster.run_client_command("get", "player:1", "owner") == "alice\n"


@pytest.mark.parametrize("later_length", [1, 10000])
def test_running_command_adds_nothing_to_a_record_that_a_later_one_has_replaced(cluster,
                                                                                later_length):
    def write_list(owner, length):
        elements = [f"{owner}:{index}" for index in range(length)]
        path = cluster.directory / owner
        path.write_text(json.dumps({"key": "queue", "fields": {"orders": {"list": elements}}}))
        return path

    with delay_request(cluster, b"alice:4100", "import", write_list("alice", 10000),
                       is_killed=False, exit_status=1):
        cluster.run_client_command("import", write_list("bob", later_length))
        expected_record = json.loads(cluster.run_client_command("export"))
    assert list(expected_record["fields"]) == ["orders"]
    assert len(expected_record["fields"]["orders"]["list"]) == later_length
    assert json.loads(cluster.run_client_command("export")) == expected_record


def test_import_fails_if_a_client_deletes_a_partly_loaded_record(cluster, capfd):
    path = cluster.directory / "lines"
    elements = [f"job:{index}" for index in range(10000)]
    path.write_text(json.dumps({"key": "queue", "fields": {"jobs": {"list": elements}}}))
    with delay_request(cluster, b"job:4100", "import", path, is_killed=False, exit_status=1):
        cluster.run_client_command("delete-record", "queue")
    assert 'replaced key "queue" while it was loaded' in capfd.readouterr().err
