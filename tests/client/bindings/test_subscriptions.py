import asyncio
import json
import subprocess
import threading

import pytest

import tandemkv
from cluster_fixtures import BIN_DIRECTORY, run_cluster
from tandemkv import Change, ChangeKind, NotificationKind, Request

TIMEOUT_SECONDS = 60


@pytest.fixture
def client(config_path):
    with tandemkv.Client(config_path, default_timeout=TIMEOUT_SECONDS) as opened_client:
        yield opened_client


def subscribe_key(client, key):
    subscription = client.subscribe_key(key)
    assert subscription.take_notification(TIMEOUT_SECONDS).kind == NotificationKind.SUBSCRIBED
    return subscription


def test_describes_changes_of_collections(client):
    session = client.open_session()
    subscription = subscribe_key(client, "guild")
    ring = Request()
    for element in "abc":
        ring.append_element("guild", "log", element, 2)
    for request, expected_changes in [
        (Request().add_member("guild", "members", "ada").add_member("guild", "members", "bob"),
         [Change(ChangeKind.ADD_MEMBER, b"members", name) for name in (b"ada", b"bob")]),
        (Request().remove_member("guild", "members", "ada").set_score("guild", "rank", "bob", 1.5),
         [Change(ChangeKind.REMOVE_MEMBER, b"members", b"ada"),
          Change(ChangeKind.SET_SCORE, b"rank", b"bob", score=1.5)]),
        (Request().remove_member("guild", "members", "bob"),
         [Change(ChangeKind.DELETE_FIELD, b"members")]),
        (ring, [Change(ChangeKind.APPEND, b"log", b"a", 1),
                Change(ChangeKind.APPEND, b"log", b"b", 2),
                Change(ChangeKind.APPEND, b"log", b"c", 2)]),
        (Request().push_back("guild", "log", "d", 2).set_element("guild", "log", 0, ""),
         [Change(ChangeKind.REMOVE_ELEMENT, b"log", integer=1),
          Change(ChangeKind.SET_ELEMENT, b"log", b"d", 3),
          Change(ChangeKind.SET_ELEMENT, b"log", b"", 2)]),
        (Request().add_member("guild", "new", "x").delete_record("guild")
         .set_next_sequence_number("guild", "mail", 100),
         [Change(ChangeKind.DELETE_RECORD), Change(ChangeKind.TRIM_LIST, b"mail")]),
        (Request().delete_record("guild").add_member("guild", "new", "x").set_expiry("guild", 60)
         .delete_record("guild").add_member("guild", "new", "y"),
         [Change(ChangeKind.DELETE_RECORD), Change(ChangeKind.ADD_MEMBER, b"new", b"y")]),
        (Request().add_member("guild", "new", "x").delete_record("guild")
         .push_back("guild", "new", "y"),
         [Change(ChangeKind.DELETE_RECORD), Change(ChangeKind.SET_ELEMENT, b"new", b"y", 1)]),
    ]:
        session.execute_request(request)
        assert subscription.take_notification(TIMEOUT_SECONDS).changes == expected_changes
    with pytest.raises(TimeoutError):
        subscription.take_notification(0)


def test_gap_replaces_changes_that_are_not_taken(client):
    session = client.open_session()
    slow_subscription, subscription = (subscribe_key(client, "save") for _ in range(2))
    for _ in range(10):
        session.execute_request(Request().set_field("save", "data", bytes(2**19)))
        assert subscription.take_notification(TIMEOUT_SECONDS).kind == NotificationKind.CHANGED
    assert [slow_subscription.take_notification(0).kind for _ in range(2)] == [
        NotificationKind.GAP, NotificationKind.CHANGED]


def test_reports_why_a_subscription_ends(client):
    with pytest.raises(tandemkv.InvalidArgumentError, match="key has 0 bytes"):
        client.subscribe_key("").take_notification(TIMEOUT_SECONDS)
    subscription = subscribe_key(client, "idle")
    threading.Timer(0.01, subscription.close).start()
    assert list(subscription) == []
    subscription = subscribe_key(client, "idle")
    client.close()
    with pytest.raises(tandemkv.UnavailableError, match="client was closed"):
        next(subscription)


def test_asyncio_gets_writes_and_expiry(config_path):
    async def collect_kinds():
        kinds = []
        async with tandemkv.AsyncClient(config_path, default_timeout=TIMEOUT_SECONDS) as client:
            async with client.subscribe_key("presence") as subscription:
                async for notification in subscription:
                    if notification.kind == NotificationKind.SUBSCRIBED:
                        await client.open_session().execute_request(
                            Request().set_field("presence", "x", "1").set_expiry("presence", 0.05))
                    kinds += [change.kind for change in notification.changes]
                    if ChangeKind.EXPIRE_RECORD in kinds:
                        subscription.close()
        return kinds

    assert asyncio.run(asyncio.wait_for(collect_kinds(), TIMEOUT_SECONDS)) == [
        ChangeKind.SET, ChangeKind.SET_EXPIRY, ChangeKind.EXPIRE_RECORD]


def test_command_prints_notifications(client, config_path):
    with subprocess.Popen([BIN_DIRECTORY / "tandemkv", "subscribe", "mail", "--count", "1",
                           "--config", config_path], stdout=subprocess.PIPE) as process:
        assert json.loads(process.stdout.readline())["type"] == "subscribed"
        client.open_session().execute_request(Request().set_field("mail", "body", b"\xff"))
        assert json.loads(process.stdout.readline())["changes"] == [
            {"kind": "set", "field": "body", "value": {"base64": "/w=="}}]
    assert process.returncode == 0


def test_history_matches_a_trade_after_restarts_and_continues_at_its_cursor():
    with (run_cluster("--nodes", "3", "--shards", "4") as cluster,
          tandemkv.Client(cluster.config_path, default_timeout=TIMEOUT_SECONDS) as client):
        def read_changes(*options):
            *lines, end = map(json.loads,
                              cluster.run_client_command("changes", *options).splitlines())
            return [line for line in lines if line["type"] != "cursor"], end["cursor"]

        session = client.open_session()
        session.execute_request(Request().set_field("player:1", "item:7", "sword"))
        lines, cursor = read_changes("--prefix", "player:", "--since", "1h")
        assert [line["key"] for line in lines] == ["player:1"]
        session.execute_request(Request().delete_field("player:1", "item:7")
                                .set_field("player:2", "item:7", "sword").set_field("log", "n", 1))
        session.execute_request(Request().get_record("player:1").get_record("player:2"))
        for node_id in (1, 2, 3):
            cluster.restart_node(node_id)

        lines, cursor = read_changes("--prefix", "player:", "--cursor", cursor)
        assert {line["key"]: line["changes"] for line in lines} == {
            "player:1": [{"kind": "delete_field", "field": "item:7"}],
            "player:2": [{"kind": "set", "field": "item:7", "value": "sword"}]}
        assert lines[0]["transaction"] == lines[1]["transaction"]
        assert len(read_changes("--key", "player:1")[0]) == 2
        for options in (["--cursor", cursor[:-2]], ["--since", "yesterday"], ["--key", ""],
                        ["--cursor", cursor, "--prefix", "log"]):
            with pytest.raises(subprocess.CalledProcessError):
                read_changes(*options)
        with subprocess.Popen([BIN_DIRECTORY / "tandemkv", "changes", "--follow", "--cursor",
                               cursor, "--prefix", "player:", "--config", cluster.config_path],
                              stdout=subprocess.PIPE) as process:
            try:
                session.execute_request(Request().delete_record("player:2"))
                line = next(line for line in map(json.loads, process.stdout) if "key" in line)
            finally:
                process.terminate()
                process.communicate()
        assert (line["changes"], process.returncode) == ([{"kind": "delete_record"}], 0)
