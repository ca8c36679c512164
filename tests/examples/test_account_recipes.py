import concurrent.futures
import contextlib
import os
import subprocess
import sys
import urllib.parse

import pytest

from cluster_fixtures import BIN_DIRECTORY, SOURCE_DIRECTORY


@pytest.fixture(scope="module")
def cluster(make_cluster):
    return make_cluster("--nodes=1", "--set", 'strong_only_fields=["player:*/coins"]')


def start_example(name, cluster, *arguments):
    environment = {**os.environ, "PYTHONPATH": str(SOURCE_DIRECTORY / "clients" / "python"),
                   "PATH": f"{BIN_DIRECTORY}:{os.environ['PATH']}"}
    return subprocess.Popen(
        [sys.executable, SOURCE_DIRECTORY / "examples" / name, cluster.config_path, *arguments],
        env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def run_example(name, cluster, *arguments):
    return start_example(name, cluster, *arguments).communicate(timeout=120)[0]


@contextlib.contextmanager
def keep_example_running(name, cluster, *arguments):
    with start_example(name, cluster, *arguments) as process:
        try:
            yield process
        finally:
            process.kill()


def test_second_login_ends_the_first(cluster):
    def log_in(save_interval):
        return keep_example_running("login_takeover.py", cluster, "eve",
                                    f"--save-interval={save_interval}")

    # The first server never saves, so only the notification can end it.
    with log_in(3600) as first:
        assert first.stdout.readline() == "logged in\n"
        with log_in(0.01) as second:
            assert second.stdout.readline() == "logged in\n"
            assert first.stdout.read() == "logged in elsewhere\n"
            assert second.poll() is None
            cluster.run_client_command("set", "login:{player:eve}", "owner", "third")
            saves = cluster.run_client_command("increment", "player:eve", "saves", "0")
            assert second.stdout.read() == "logged in elsewhere\n"
    assert cluster.run_client_command("get", "player:eve", "saves") == saves


@pytest.mark.parametrize("name", ["{Clan}Bob", "a}b", "{x}", "{y}z"])
def test_login_saves_for_a_name_with_braces(cluster, name):
    key = "player:" + urllib.parse.quote(name)
    with keep_example_running("login_takeover.py", cluster, name, "--save-interval=0.01") as login:
        while cluster.run_client_command("increment", key, "saves", "0") == "0\n":
            assert login.poll() is None, login.stdout.read()


def test_guild_chat_shows_stored_and_new_messages_once(cluster):
    def send_message(text):
        assert run_example("guild_chat.py", cluster, "red", "--say", text) == ""

    send_message("seen")
    send_message("stored")
    with keep_example_running("guild_chat.py", cluster, "red", "--after=1", "--count=3") as reader:
        assert reader.stdout.readline() == "2 stored\n"
        send_message("new")
        send_message("last")
        assert reader.stdout.read() == "3 new\n4 last\n"


def test_receipt_is_credited_once(cluster):
    def send_receipt(player, receipt_id="r1"):
        return run_example("payment_receipt.py", cluster, receipt_id, player, "50")

    for player in ("ada", "bob"):
        cluster.run_client_command("set", f"player:{player}", "coins", "100")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        outputs = list(pool.map(send_receipt, ["ada"] * 4))
    assert all("credited" in output for output in outputs)
    assert outputs.count("already credited\n") >= 3
    assert "belongs to another payment" in send_receipt("bob")
    assert "does not exist" in send_receipt("zoe", "r2")
    assert cluster.run_client_command("get", "player:ada", "coins") == "150\n"
    assert cluster.run_client_command("get", "player:bob", "coins") == "100\n"


def test_support_saves_a_record_whose_key_is_not_utf_8(cluster, tmp_path):
    item_key = b"player:7:item:\x9f\xff"
    cluster.run_client_command("set", "player:7", "coins", "100")
    cluster.run_client_command("backup", tmp_path / "backup")
    cluster.run_client_command("set", item_key, "name", "sword")
    assert "Restored 2 records" in run_example("support_rollback.py", cluster, "7",
                                               tmp_path / "backup", "--apply", tmp_path / "saved")
    cluster.run_client_command("import", tmp_path / "saved")
    assert cluster.run_client_command("get", item_key, "name") == "sword\n"


def test_support_rolls_one_player_back_and_can_undo_that(cluster, tmp_path):
    keys = ["player:42", "player:42:bank", "player:420"]

    def read_coins():
        return [int(cluster.run_client_command("get", key, "coins")) for key in keys]

    for key in keys:
        cluster.run_client_command("set", key, "coins", "100")
    cluster.run_client_command("backup", tmp_path / "backup")
    for key in keys:
        cluster.run_client_command("set", key, "coins", "0")

    assert '"0" -> "100"' in run_example("support_rollback.py", cluster, "420", tmp_path / "backup")
    assert read_coins() == [0, 0, 0]
    assert "Restored 2 records" in run_example("support_rollback.py", cluster, "42",
                                               tmp_path / "backup", "--apply", tmp_path / "saved")
    assert read_coins() == [100, 100, 0]
    assert "Imported 2 records" in cluster.run_client_command("import", tmp_path / "saved")
    assert read_coins() == [0, 0, 0]


def test_support_rollback_and_its_undo_keep_one_item_among_tagged_keys(cluster, tmp_path):
    def list_holders():
        keys = ["player:5", "{player:5}:bank", "{player:5}:mail:1", "{player:50}:bank"]
        return [key for key in keys
                if "sword" in cluster.run_client_command("export", "--prefix", key)]

    cluster.run_client_command("set", "player:5", "coins", "1")
    cluster.run_client_command("set", "{player:5}:bank", "sword", "1")
    cluster.run_client_command("backup", tmp_path / "backup")
    cluster.run_client_command("delete-prefix", "{player:5}:bank")
    for key in ("{player:5}:mail:1", "{player:50}:bank"):
        cluster.run_client_command("set", key, "sword", "1")
    run_example("support_rollback.py", cluster, "5", tmp_path / "backup",
                "--apply", tmp_path / "saved")
    assert list_holders() == ["{player:5}:bank", "{player:50}:bank"]
    cluster.run_client_command("import", tmp_path / "saved")
    assert list_holders() == ["{player:5}:mail:1", "{player:50}:bank"]


def run_concurrently(name, cluster, argument_lists):
    processes = [start_example(name, cluster, *arguments) for arguments in argument_lists]
    return [process.communicate(timeout=120)[0] for process in processes]


def test_concurrent_matchmakers_put_each_player_in_one_match(cluster):
    players = [f"p{index}" for index in range(9)]
    joins = [["join", player, str(index)] for index, player in enumerate(players)]
    assert run_concurrently("matchmaking.py", cluster, joins) == [""] * len(players)
    matches = "".join(run_concurrently("matchmaking.py", cluster, [["match", "2"]] * 4))
    assert sorted(matches.splitlines()) == ["p0 p1", "p2 p3", "p4 p5", "p6 p7"]
    assert run_example("matchmaking.py", cluster, "join", "p0", "1") == "player p0 is in a match\n"


def test_player_of_two_queues_joins_one_match(cluster):
    for player in ("ada", "bob", "cid"):
        run_example("matchmaking.py", cluster, "join", f"twice-{player}", str(ord(player[0]) - 200))
    cluster.run_client_command("set", "player:twice-ada", "match", "match:of-another-queue")
    assert run_example("matchmaking.py", cluster, "match", "2") == "twice-bob twice-cid\n"


def test_attachment_is_sent_and_claimed_once(cluster):
    cluster.run_client_command("set", "player:ann", "item:7", "1")
    send = ["m1", "ann", "7", "--to", "ben"]
    assert run_concurrently("mail.py", cluster, [send] * 3) == ["sent\n"] * 3
    assert run_example("mail.py", cluster, "m2", "ann", "7", "--to", "cid") == "not sent\n"
    claims = run_concurrently("mail.py", cluster, [["m1", "ben", "7"]] * 3)
    assert sorted(claims) == ["claimed\n", "not attached\n", "not attached\n"]
    assert cluster.run_client_command("get-record", "player:ben") == "item:7\t1\n"
    assert cluster.run_client_command("get-size", "{player:ben}:inbox", "mail_ids") == "1\n"


def test_guild_bank_applies_a_transfer_once_and_is_never_overdrawn(cluster):
    cluster.run_client_command("set", "player:dan", "coins", "100")
    assert run_example("guild_bank.py", cluster, "t0", "red", "dan", "5") == "not a member\n"
    cluster.run_client_command("add-member", "guild:red", "members", "dan")
    deposits = run_concurrently("guild_bank.py", cluster, [["t1", "red", "dan", "60"]] * 3)
    assert deposits == ["the bank has 60 coins\n"] * 3
    withdrawals = run_concurrently("guild_bank.py", cluster,
                                   [[transfer_id, "red", "dan", "-40"] for transfer_id in "ab"])
    assert sorted(withdrawals) == ["not enough coins\n", "the bank has 20 coins\n"]
    assert cluster.run_client_command("get", "player:dan", "coins") == "80\n"
    assert cluster.run_client_command("add-to-field", "treasury", "banked_coins", "-5") == ""
    assert cluster.run_client_command("get", "treasury", "banked_coins") == "15\n"
