"""If a client crashes in a transaction, participants release their locks after one to two
`lock_timeout` periods (500 ms), provided that the decider's shard serves.

Steps: 5 nodes with default settings, each in a network namespace. The network drops the packets
between two nodes only: the leaders of the records of a buyer and a seller. Both shards keep
serving. A client sends a trade, and is killed between its prepare and its decider's part (its
packets to the decider are dropped for that moment).
Expected: the seller's record can be read again within a few seconds.
Got: every request to the locked field fails for as long as the two nodes cannot reach each other
(20 s here).
--control leaves the partition out.
"""
import os
import subprocess
import sys
import time

from report_support import (
    BASE_PORT,
    Client,
    FaultCluster,
    Request,
    TandemKVError,
    count_outcomes,
    enter_network_namespace,
    report_result,
    try_request,
    wait_until,
)

enter_network_namespace()
TRADE_PROGRAM = """
import sys, time
from tandemkv import Client, Request

session = Client(sys.argv[1], default_timeout=30).open_session()
for key in sys.argv[2:]:
    session.execute_request(Request().set_field(key, "coins", 100))
print(flush=True)
sys.stdin.readline()
session.execute_request(
    Request().increment_field(sys.argv[2], "coins", -1).increment_field(sys.argv[3], "coins", 1)
)
"""


def run_shell(command, text=""):
    subprocess.run(command, shell=True, check=True, input=text, text=True, timeout=30)


def drop_packets(*pairs):
    rules = "".join(
        f"ip saddr 10.9.{source}.2 ip daddr 10.9.{target}.2 drop; " for source, target in pairs
    )
    run_shell(
        "nft -f -",
        (
            "flush ruleset\ntable ip faults { chain forward { type filter hook forward priority"
            f" 0; {rules}\n}}\n}}\n"
        ),
    )


def find_leader(key):
    """Identifies the shard of key by the growth of its commit index."""
    old_shards = cluster.get_status()["shards"]
    for _ in range(20):
        client.open_session().execute_request(Request().increment_field(key, "visits", 1))
    return max(
        zip(cluster.get_status()["shards"], old_shards),
        key=lambda pair: pair[0]["commit_index"] - pair[1]["commit_index"],
    )[0]["leader"]


run_shell("mount -t tmpfs tmpfs /run && sysctl -q net.ipv4.ip_forward=1")
for host in range(1, 7):
    run_shell(
        f"ip netns add host{host} && ip link add host{host} type veth peer name eth netns"
        f" host{host} && ip address add 10.9.{host}.1/24 dev host{host} && ip link set"
        f" host{host} up"
    )
    run_shell(
        f"ip -n host{host} -batch -",
        (
            f"address add 10.9.{host}.2/24 dev eth\nlink set eth up\nlink set lo up\nroute add"
            f" default via 10.9.{host}.1\n"
        ),
    )
cluster = FaultCluster(top_level_keys="trusted_network = true")
for node_id in cluster.founder_ids:
    cluster.addresses[node_id] = f"10.9.{node_id}.2:{BASE_PORT}"
    cluster.command_prefixes[node_id] = ["nsenter", f"--net=/run/netns/host{node_id}"]
with cluster:
    cluster.start_cluster()
    with Client(cluster.config) as client:
        buyer = "player:0"
        seller = next(
            key
            for key in (f"player:{index}" for index in range(1, 99))
            if find_leader(key) != find_leader(buyer)
        )
        leaders = find_leader(buyer), find_leader(seller)
        partition = [] if "--control" in sys.argv else [leaders, leaders[::-1]]
        drop_packets(*partition)
        time.sleep(3)
        trader = subprocess.Popen(
            [
                "nsenter",
                "--net=/run/netns/host6",
                sys.executable,
                "-B",
                "-c",
                TRADE_PROGRAM,
                cluster.config,
                buyer,
                seller,
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env={**os.environ, "PYTHONPATH": sys.path[0]},
        )
        cluster.child_processes.append(trader)
        assert trader.stdout.readline(), "the trader failed"
        drop_packets(
            *partition, *((6, node_id) for node_id in cluster.founder_ids if node_id != leaders[1])
        )
        trader.stdin.write(b"\n")
        trader.stdin.flush()
        time.sleep(0.2)
        trader.kill()
        trader.wait()
        start_time = time.monotonic()
        assert isinstance(
            try_request(client, Request(timeout=0.1).get_field(seller, "coins")), TandemKVError
        ), "no lock was taken"
        is_released = wait_until(
            lambda: try_request(client, Request().get_field(seller, "coins")) == b"100", 20
        )
        seconds = time.monotonic() - start_time
        other_outcomes = count_outcomes(
            try_request(client, Request().set_field(key, "name", "x")) for key in (buyer, seller)
        )
        assert other_outcomes == {"ok": 2}, f"a shard does not serve: {other_outcomes}"
        report_result(
            is_released and seconds < 10,
            (
                f"released={is_released} after {seconds:.1f} s; both shards serve other fields; "
                f"status --check passes: {cluster.is_healthy()}"
            ),
        )
