"""The procedure of docs/erasure.md, and what remains if one of its steps is left out."""

import base64
import contextlib
import json
import random
import re
import secrets
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
import tandemkv
from tandemkv import Request

from cluster_fixtures import run_cluster

PREFIX = "{player:7}:"
OTHER_KEYS = [f"other:{number}" for number in range(1000)]
# By omitted step: a file or an output that still has the value.
REMAINING_COPIES = {"delete": "export", "expire_keys": "export of keys", "purge": "changes",
                    "remove_quarantine": "corrupt", "remove_backups": "old.backup"}


def run_small_cluster(node_count):
    return run_cluster("--nodes", str(node_count), "--shards", "4", *(
        word for setting in ("client_expiry=1s", "checkpoint_interval=1s",
                             "slow_request_threshold=1us")
        for word in ("--set", f"settings.{setting}")))


def write_other_records(session):
    """They keep the deleted share of each table small, and make the nodes recycle WAL segments."""
    for start in range(0, len(OTHER_KEYS), 100):
        request = Request()
        for key in OTHER_KEYS[start:start + 100]:
            request.increment_field(key, "count", 1).set_field(key, "save", secrets.token_hex(1000))
        session.execute_request(request)


def write_player(cluster, secret, key_time_to_live):
    """Stores secret in every kind of cell, and in results, outcomes and witness records."""
    key = f"{PREFIX}profile"
    with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
        session = client.open_session()
        write_other_records(session)
        for request in (
                Request("causal").set_field(key, "email", secret).set_field(key, secret, 1),
                Request().set_field(key, "save", f"{'compressible ' * 9000}{secret}" * 3),
                Request().add_member(f"{PREFIX}friends", "names", secret),
                Request().push_back(f"{PREFIX}mail", "texts", secret),
                Request().get_record(key).increment_field("logins", "count", 1)
                .set_idempotency_key("login:7", key_time_to_live)):
            session.execute_request(request)
        cluster.run_client_command("backup", cluster.directory / "old.backup")
        write_other_records(session)
        # No later request of this client frees the result.
        session.execute_request(Request().get_field(key, "email").increment_field(key, "level", 1))


def quarantine_store(cluster, node_id):
    cluster.signal_nodes(signal.SIGKILL, node_id)
    for path in cluster.directory.glob(f"node-{node_id}/**/catalog.*"):
        path.write_bytes(b"damaged")
    cluster.start_nodes()
    deadline = time.monotonic() + 60
    while not re.search(r'"is_healthy": ?true', try_command(cluster, "status", "--json")):
        assert time.monotonic() < deadline
        time.sleep(0.1)


def try_command(cluster, *arguments):
    try:
        return cluster.run_client_command(*arguments)
    except subprocess.CalledProcessError as error:
        return error.stdout + error.stderr


def find_copies(cluster, secret):
    """Returns the files and outputs with a part of secret.

    LZ4 stores the first occurrence of random bytes as literals, but may end those anywhere. A
    backup has entropy coding, so it is exported. The output has outcomes in Base64.
    """
    parts = [secret[start:start + 12].encode() for start in range(0, len(secret), 12)]
    contents = {}
    for path in (*cluster.directory.rglob("*"), *cluster.runtime_directory.rglob("*")):
        if path.suffix == ".backup":
            contents[str(path)] = cluster.run_tandemkv("export", "--backup", path).encode()
        elif path.is_file():
            with contextlib.suppress(FileNotFoundError):
                contents[str(path)] = path.read_bytes()
    for name, arguments in {"export": ["export"], "scan": ["scan"], "status": ["status", "--json"],
                            "export of keys": ["export", "--prefix", "idempotency:v2:"],
                            "changes": ["changes", "--prefix", "", "--since", "1h"]}.items():
        output = try_command(cluster, *arguments)
        contents[name] = output.encode() + b"".join(
            map(base64.b64decode, re.findall(r'"base64":"(.*?)"', output)))
    return [name for name, content in contents.items() if any(part in content for part in parts)]


def purge_under_load(cluster):
    """Returns how often the other records were written meanwhile."""
    with ThreadPoolExecutor(1) as pool, tandemkv.Client(cluster.config_path) as client:
        session, round_count = client.open_session(), 0
        purge = pool.submit(cluster.run_client_command, "purge")
        while not wait([purge], timeout=0.5).done:
            write_other_records(session)
            round_count += 1
        assert purge.result().startswith("Purged")
        return round_count


@pytest.mark.parametrize("omitted_step", [None, *REMAINING_COPIES])
def test_procedure_needs_each_step(omitted_step):
    secret = secrets.token_urlsafe(45)
    with run_small_cluster(3) as cluster:
        write_player(cluster, secret, 3600 if omitted_step == "expire_keys" else 2)
        expiry_time = time.monotonic() + 2
        quarantine_store(cluster, 3)
        steps = {
            "delete": lambda: cluster.run_client_command("delete-prefix", PREFIX),
            "expire_keys": lambda: time.sleep(max(0, expiry_time - time.monotonic())),
            "purge": lambda: cluster.run_client_command("purge"),
            "remove_quarantine": lambda: [
                shutil.rmtree(path) for path in list(cluster.directory.rglob("*.corrupt-*"))],
            "remove_backups": (cluster.directory / "old.backup").unlink,
        }
        for name, run_step in steps.items():
            if name != omitted_step:
                run_step()
        cluster.run_client_command("backup", cluster.directory / "new.backup")
        copies = find_copies(cluster, secret)
        if omitted_step is None:
            assert copies == []
        else:
            assert any(REMAINING_COPIES[omitted_step] in copy for copy in copies), copies
        if omitted_step == "purge":
            for suffix in (".wal", ".table"):
                assert any(copy.endswith(suffix) for copy in copies), copies


@pytest.mark.parametrize("node_count", [1, 3])
def test_purge_under_load_keeps_other_records(node_count):
    secret = secrets.token_urlsafe(45)
    with run_small_cluster(node_count) as cluster:
        write_player(cluster, secret, 0.001)
        (cluster.directory / "old.backup").unlink()
        cluster.run_client_command("delete-prefix", PREFIX)
        expected_count = 2 + purge_under_load(cluster)
        assert find_copies(cluster, secret) == []
        cluster.restart_node("*")
        records = map(json.loads, cluster.run_client_command("export", "--prefix", "other:")
                      .splitlines())
        assert {record["key"]: record["fields"]["count"] for record in records} == dict.fromkeys(
            OTHER_KEYS, str(expected_count))
        assert find_copies(cluster, secret) == []


def test_purge_removes_record_that_has_just_expired():
    secret = secrets.token_urlsafe(45)
    # The background scan pauses for an eighth of the interval.
    with run_cluster("--nodes=1", "--shards=1",
                     "--set", "settings.checkpoint_interval=24s") as cluster:
        with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
            client.open_session().execute_request(
                Request().set_field("presence", "email", secret).set_expiry("presence", 0.001))
        cluster.run_client_command("purge")
        assert find_copies(cluster, secret) == []


@pytest.mark.parametrize("removal", ["ascending", "descending", "shuffled"])
def test_purge_leaves_no_removed_member_in_tree_of_collection(removal):
    secret = secrets.token_urlsafe(45)
    # Neighbors share the secret, so the bounds between their nodes contain it.
    members = [f"{group}:{secret}:{number:03}" for group in range(10) for number in range(300)]
    other_members = [f"{group}:{name}" for group in range(10) for name in " ~"]
    with run_small_cluster(1) as cluster:
        with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
            session = client.open_session()
            for member in sorted(members + other_members):
                session.execute_request(Request("causal").add_member("guild", "names", member)
                                        .set_score("guild", "scores", member, 1)
                                        .set_field("guild", member, "1"))
            if removal == "shuffled":
                random.Random(1).shuffle(members)
            for member in reversed(members) if removal == "descending" else members:
                session.execute_request(Request("causal").remove_member("guild", "names", member)
                                        .remove_member("guild", "scores", member)
                                        .delete_field("guild", member))
            for field in ("names", "scores"):
                for rank, member in enumerate(other_members):
                    reply = session.execute_request(Request().get_rank("guild", field, member))
                    assert reply.results[0].get_integer() == rank
        cluster.run_client_command("purge")
        assert find_copies(cluster, secret) == []


def test_purge_needs_every_node():
    with run_small_cluster(3) as cluster:
        cluster.signal_nodes(signal.SIGKILL, 2)
        with pytest.raises(subprocess.CalledProcessError) as error:
            cluster.run_client_command("purge")
        assert "node 2 does not answer" in error.value.stderr
