"""After a stall of their own machine's network, clients keep it congested.

Steps: 100 clients of one machine send each of 20 nodes a request every 2 s. Their link carries a
fixed number of packets per second, of which they need half. It stalls for 3 s.
Expected: no failure from 15 s after the stall. Got: retransmissions, lookups and new connections
fill the link, and most requests fail until the load ends.
--control omits the stall.
"""

import subprocess
import time

from bench_support import WORKLOAD_DIRECTORY, BenchLoad
from protocol_support import IS_CONTROL
from report_support import BASE_PORT, FaultCluster, enter_network_namespace, report_result

PACKETS_PER_SECOND = 4000
PACKET_BYTES = 1514
STALL_SECONDS = 3
WORKLOAD = f"""
include = "{WORKLOAD_DIRECTORY}/peak.toml"
client_count = 100
warmup_seconds = 5
[records]
channel.count = 1000
guild.count = 1000
[groups.players]
session_count = 2000
rate = 1000
actions = {{ save = 0 }}
"""


def run_ip_commands(commands, *options):
    subprocess.run(["ip", *options, "-batch", "-"], input=commands, text=True, check=True)


def create_network():
    """The nodes have this namespace, and reach the namespace "clients" through "router"."""
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
    run_ip_commands("""netns add router
        netns add clients
        link add name uplink type veth peer name nodes netns router
        link add name uplink netns clients type veth peer name clients netns router\n""")
    for subnet, name, options in ((1, "nodes", ()), (2, "clients", ("-netns", "clients"))):
        run_ip_commands(f"address add 10.0.{subnet}.1/24 dev {name}\nlink set {name} up\n",
                        "-netns", "router")
        run_ip_commands(f"""address add 10.0.{subnet}.2/24 dev uplink
            link set uplink up gso_max_segs 1
            route add default via 10.0.{subnet}.1\n""", *options)
    subprocess.run(["ip", "netns", "exec", "router", "sysctl", "-q", "net.ipv4.ip_forward=1"],
                   check=True)


def limit_packet_rate(packets_per_second):
    """Applies to each direction. Every packet counts as one of PACKET_BYTES."""
    for device in ("nodes", "clients"):
        subprocess.run(f"tc -netns router qdisc replace dev {device} root handle 1: tbf "
                       f"rate {packets_per_second * PACKET_BYTES}bps mpu {PACKET_BYTES} "
                       "burst 64kb limit 1mb".split(), check=True)


enter_network_namespace()
create_network()
cluster = FaultCluster(node_count=20, shard_count=20, top_level_keys="trusted_network = true",
                       is_on_tmpfs=True)
cluster.addresses = {node_id: f"10.0.1.2:{BASE_PORT + node_id}" for node_id in cluster.addresses}
cluster.command_prefixes["bench"] = ["ip", "netns", "exec", "clients"]
with cluster:
    cluster.start_cluster()
    load = BenchLoad(cluster, WORKLOAD, duration_seconds=30)
    limit_packet_rate(PACKETS_PER_SECOND)
    time.sleep(4)
    if not IS_CONTROL:
        limit_packet_rate(1)
        time.sleep(STALL_SECONDS)
        limit_packet_rate(PACKETS_PER_SECOND)
    time.sleep(load.start_time + 31 - time.monotonic())
    limit_packet_rate(1_000_000)  # For the audit.
    timeline = load.wait_for_report()["timeline"]
failed_count = sum(bucket["failed_count"] for bucket in timeline if bucket["time_seconds"] >= 22)
report_result(failed_count == 0, f"failed_count={failed_count}")
