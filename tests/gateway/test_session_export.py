"""A token covers what its client has done on any gateway, since a library reconnects silently."""

import json
import signal

from gateway_process import start_gateway
from resp_connection import RespConnection
from stock_client import wait_until


def get_epoch(token):
    """A deposed leader answers a session unless its epoch is that of the successor (E2)."""
    return int(token.split(b"-")[2])


def test_token_covers_an_election_that_only_another_gateway_has_seen(make_cluster):
    cluster = make_cluster("--nodes", "3", "--shards", "4")
    with (start_gateway(cluster) as first_gateway, start_gateway(cluster) as second_gateway,
          RespConnection(first_gateway.port) as first,
          RespConnection(second_gateway.port) as second):
        assert second.run_command("DBSIZE") == 0
        old_epoch = get_epoch(second.run_command("SESSION EXPORT"))
        assert second.run_command("DBSIZE") == 0  # Every shard confirms old_epoch.
        shards = json.loads(cluster.run_client_command("status", "--json"))["shards"]
        cluster.signal_nodes(signal.SIGSTOP, shards[0]["leader"])
        assert first.run_command("DBSIZE") == 0
        session_id = first.run_command("SESSION ID")
        token = first.run_pipeline(["SESSION", "REQUIRE", session_id], "SESSION EXPORT")[1]
        assert get_epoch(second.run_command("SESSION EXPORT")) >= get_epoch(token) > old_epoch


def test_export_during_an_outage_must_follow_session_require(make_cluster):
    cluster = make_cluster("--nodes", "2", "--shards", "2", "--set", "replica_count=1")
    cluster.signal_nodes(signal.SIGKILL, 2)
    with (start_gateway(cluster, "--timeout-ms", "1000") as gateway,
          RespConnection(gateway.port) as connection):
        wait_until(lambda: connection.run_command("GET {0}") is None)
        require = ["SESSION", "REQUIRE", connection.run_command("SESSION ID")]
        assert get_epoch(connection.run_pipeline(require, "SESSION EXPORT")[1]) > 0
        for commands in ([], [require, "PING"], ["SESSION REQUIRE other"]):
            assert connection.run_pipeline(*commands, "SESSION EXPORT")[-1].startswith("TRYAGAIN")
        wait_until(lambda: connection.run_command("GET {0}") is None)
