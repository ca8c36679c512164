import contextlib
import signal
import subprocess
import time

from cluster_fixtures import BIN_DIRECTORY
from tandemkv import Client, Request


class GameServer:
    def __init__(self, process):
        self.process = process

    def send_line(self, line):
        print(line, file=self.process.stdin, flush=True)

    def read_reply(self):
        return self.process.stdout.readline().strip()

    def run_line(self, line):
        self.send_line(line)
        return self.read_reply()

    def require_ok(self, *lines):
        for line in lines:
            assert self.run_line(line) == "ok", line

    def require_refusal(self, *lines):
        for line in lines:
            assert self.run_line(line).startswith("condition_failed"), line


@contextlib.contextmanager
def start_game_server(cluster, expected_status=0, stderr=None):
    with subprocess.Popen([BIN_DIRECTORY / "game-server", cluster.config_path], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=stderr) as process:
        yield GameServer(process)
    assert process.returncode == expected_status


def test_game_rules_hold_across_two_servers(make_cluster):
    cluster = make_cluster("--nodes", "3", "--set",
                           'strong_only_fields=["player:*/coins", "player:*/item:*"]')
    with start_game_server(cluster) as first, start_game_server(cluster) as second:
        first.require_ok("ada login", "bob login", "ada move 3,4", "ada say town hello all")
        second.require_refusal("ada login")
        first.require_ok("ada buy sword", "ada buy shield", "ada offer sword 40", "ada logout")
        second.require_ok("ada login", "eve login")
        assert second.run_line("ada read town") == "ok messages=[ada: hello all]"

        first.require_refusal("bob trade ada sword 39")
        first.require_ok("bob trade ada sword 40")
        second.require_refusal("eve trade ada sword 40")

        second.require_ok("ada auction lot1 shield", "eve bid lot1 10")
        first.require_refusal("bob bid lot1 10", "bob bid lot1 61")
        first.require_ok("bob bid lot1 15")
        second.require_refusal("eve settle lot1", "eve close lot1")
        second.require_ok("ada close lot1", "eve settle lot1")
        first.require_ok("bob settle lot1", "bob auction lot2 sword", "bob close lot2")
        first.require_refusal("bob settle lot1", "bob bid lot1 20")

        assert first.run_line("bob show") == "ok coins=45 item:shield=1 item:sword=1"
        assert second.run_line("eve show") == "ok coins=100"
        assert second.run_line("ada show") == "ok coins=105 item:shield=0 item:sword=0 position=3,4"
        assert second.run_line("ada bid lot1 -5").startswith("invalid_argument")


def test_former_server_writes_nothing_after_a_takeover(make_cluster):
    cluster = make_cluster("--nodes", "3")
    with start_game_server(cluster) as first, start_game_server(cluster) as second:
        first.require_ok("ada login", "bob login", "bob buy potion", "bob offer potion 1",
                         "bob auction lot1 potion", "bob buy potion", "ada buy sword")
        cluster.run_client_command("set-expiry", "login:{player:ada}", "0")
        first.require_ok("ada move 1,1")  # Only a login replaces the token.
        second.require_ok("ada login")
        first.require_refusal("ada move 2,2", "ada buy potion", "ada offer sword 1",
                              "ada trade bob potion 1", "ada auction lot2 sword", "ada bid lot1 1",
                              "ada say town hello", "ada logout")
        assert second.run_line("ada show") == "ok coins=70 item:sword=1 position=1,1"
        assert second.run_line("ada read town") == "ok"
        first.require_refusal("ada login")
        second.require_ok("ada move 3,3")


def test_lost_causal_writes_are_restored(lossy_cluster, capfd):
    with start_game_server(lossy_cluster) as server:
        server.require_ok("ada login", "ada move 1,2", "ada move 3,4")
        lossy_cluster.restart_node(1)
        assert server.run_line("ada show") == "ok coins=100 position=3,4"
    assert "rolled_back: restoring 2 causal writes" in capfd.readouterr().err


def test_former_server_restores_no_write_after_a_takeover(lossy_cluster):
    with start_game_server(lossy_cluster) as first, start_game_server(lossy_cluster) as second:
        first.require_ok("ada login", "ada say town hello", "ada move 1,2")
        lossy_cluster.restart_node(1)
        lossy_cluster.run_client_command("set-expiry", "login:{player:ada}", "0")
        second.require_ok("ada login")
        messages = second.run_line("ada read town")
        first.require_refusal("ada logout")
        assert second.run_line("ada read town") == messages
        assert second.run_line("ada show") == "ok coins=100"


def test_restored_write_is_repeated_after_its_timeout(lossy_cluster):
    with start_game_server(lossy_cluster, stderr=subprocess.PIPE) as server:
        server.require_ok("ada login", "ada move 3,4")
        lossy_cluster.restart_node(1)
        server.send_line("ada show")
        assert any(line.startswith("rolled_back") for line in server.process.stderr)
        lossy_cluster.signal_nodes(signal.SIGSTOP)  # Usually before the write is restored.
        time.sleep(2.5)  # Beyond the client's default timeout.
        lossy_cluster.restart_node(1)
        assert server.read_reply() == "ok coins=100 position=3,4"


def test_login_lock_and_order_key_last_as_documented(lossy_cluster):
    def read_deadline_ms(key):
        return session.execute_request(Request().get_expiry(key)).results[0].get_integer()

    with start_game_server(lossy_cluster) as server, \
            Client(lossy_cluster.config_path, default_timeout=20) as client:
        session = client.open_session()
        start_time_ms = time.time() * 1000
        server.require_ok("ada login")
        # A command in the next 20 s renews nothing, and 60 idle seconds may follow it.
        assert read_deadline_ms("login:{player:ada}") > start_time_ms + 75_000
        assert server.run_line("ada order 77 sword").startswith("ok")
        keys = session.execute_request(Request().scan_keys("idempotency:v2:")).results[0].elements
        (order_key,) = [key for key in keys if b"order:77" in key]
        assert read_deadline_ms(order_key) > start_time_ms + 100 * 365 * 86_400_000


def test_indeterminate_purchase_is_applied_once(lossy_cluster):
    with start_game_server(lossy_cluster) as server:
        server.require_ok("ada login")
        lossy_cluster.signal_nodes(signal.SIGSTOP)
        server.send_line("ada buy sword")
        time.sleep(2.5)  # Beyond the client's default timeout.
        lossy_cluster.signal_nodes(signal.SIGCONT)
        assert server.read_reply() == "ok"
        assert server.run_line("ada show") == "ok coins=70 item:sword=1"


def test_replacement_server_finishes_an_order_once(lossy_cluster):
    with start_game_server(lossy_cluster, expected_status=-signal.SIGKILL) as server:
        server.require_ok("ada login")
        lossy_cluster.signal_nodes(signal.SIGSTOP)
        server.send_line("ada order 77 sword")
        time.sleep(0.2)  # Usually the request is then in the node's socket, and will be applied.
        server.process.kill()
    lossy_cluster.signal_nodes(signal.SIGCONT)
    with start_game_server(lossy_cluster) as replacement:
        assert replacement.run_line("ada order 77 sword") == "ok coins=70 item:sword=1"
        assert replacement.run_line("ada order 78 sword") == "ok coins=40 item:sword=2"
        assert replacement.run_line("ada order 77 sword") == "ok coins=70 item:sword=1"
