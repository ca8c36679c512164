"""Connects the nodes of a test cluster through loopback, or a router that drops packets."""

import contextlib
import os
import socket
import subprocess
import sys
from collections.abc import Iterable, Iterator, Sequence

CLIENTS = 0  # Stands for all clients where a node id is expected.
ISOLATION_VARIABLE = "TANDEMKV_FAULTS_ISOLATED"


def run_command(command: str, input_text: str = "") -> None:
    subprocess.run(command.split(), input=input_text, text=True, check=True)


def enter_private_namespaces() -> None:
    """Restarts this program in new user, network and mount namespaces, unless it is in them."""
    if ISOLATION_VARIABLE not in os.environ:
        os.environ[ISOLATION_VARIABLE] = "1"
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", "--mount",
                              *sys.orig_argv])
    run_command("mount -t tmpfs tmpfs /run")
    run_command("ip link set lo up")
    run_command("sysctl -q net.ipv4.ip_forward=1")


class LoopbackNetwork:
    """Free loopback ports. It needs no privilege, and has no faults."""

    def __init__(self, node_ids: Iterable[int]) -> None:
        # On a host address of its own, no concurrent test takes a port before its node starts.
        host = socket.inet_ntoa((127 << 24 | 1 << 23 | os.getpid()).to_bytes(4, "big"))
        listeners = {node_id: socket.create_server((host, 0)) for node_id in node_ids}
        self.addresses = {node_id: f"{host}:{listener.getsockname()[1]}"
                          for node_id, listener in listeners.items()}
        for listener in listeners.values():
            listener.close()

    def get_command_prefix(self, node_id: int) -> list[str]:
        return []

    def close_network(self) -> None:
        pass


class RoutedNetwork:
    """One network namespace per node. The caller's namespace is the router and has the clients.

    Call enter_private_namespaces first.
    """

    def __init__(self, node_ids: Iterable[int]) -> None:
        self.addresses = {node_id: f"10.0.{node_id}.2:7400" for node_id in node_ids}
        for node_id in self.addresses:
            name = f"node{node_id}"
            run_command("ip -batch -", f"""
                netns add {name}
                link add {name} type veth peer name uplink netns {name}
                address add 10.0.{node_id}.1/24 dev {name}
                link set {name} up\n""")
            run_command(f"ip -netns {name} -batch -", f"""
                address add 10.0.{node_id}.2/24 dev uplink
                link set uplink up
                link set lo up
                route add default via 10.0.{node_id}.1\n""")

    def get_command_prefix(self, node_id: int) -> list[str]:
        return ["ip", "netns", "exec", f"node{node_id}"]

    def close_network(self) -> None:
        self.heal_links()
        for node_id in self.addresses:
            run_command(f"ip link delete node{node_id}")
            run_command(f"ip netns delete node{node_id}")

    def drop_packets(self, sources: Iterable[int], destinations: Iterable[int],
                     loss_percent: int = 100) -> None:
        """Drops packets in one direction, until heal_links."""
        def format_hosts(node_ids: Iterable[int]) -> str:
            return ", ".join(
                ", ".join(f"10.0.{other_id}.1" for other_id in self.addresses)
                if node_id == CLIENTS else f"10.0.{node_id}.2" for node_id in node_ids)

        rule = (f"ip saddr {{ {format_hosts(sources)} }}"
                f" ip daddr {{ {format_hosts(destinations)} }}"
                f" numgen random mod 101 <= {loss_percent} drop")
        run_command("nft -f -", "table ip faults {\n" + "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0; {rule}; }}\n"
            for hook in ("prerouting", "output")) + "}\n")

    def drop_client_packets(self, node_id: int) -> None:
        """Until heal_links, clients reach only the HTTP endpoint of node_id."""
        run_command("nft -f -", "table ip faults { chain output {"
                    " type filter hook output priority 0;"
                    f" ip daddr 10.0.{node_id}.2 meta l4proto {{ tcp, udp }} th dport 7400 drop;"
                    " }; }\n")

    def drop_datagrams(self, loss_percent: int) -> None:
        """Silently drops UDP packets in both directions, at an MTU of 1,500."""
        rule = f"meta l4proto udp numgen random mod 100 <= {loss_percent - 1} drop"
        for node_id in self.addresses:
            # On ingress, so that the sender gets no error.
            for prefix, device in (("", f"node{node_id}"),
                                   (f"ip netns exec node{node_id} ", "uplink")):
                run_command(f"{prefix}ip link set {device} mtu 1500 gso_max_segs 1")
                run_command(f"{prefix}nft -f -", f"table ip loss_{device} {{ chain input {{"
                            " type filter hook input priority 0;"
                            f" iifname {device} {rule}; }}; }}\n")

    def partition_nodes(self, first_side: list[int], second_side: list[int]) -> None:
        self.drop_packets(first_side, second_side)
        self.drop_packets(second_side, first_side)

    def limit_bandwidth(self, node_id: int, kilobits_per_second: int) -> None:
        """Queues the packets to node_id for up to 300 ms, until heal_links."""
        run_command(f"tc qdisc replace dev node{node_id} root tbf rate {kilobits_per_second}kbit"
                    " burst 64kb latency 300ms")

    @contextlib.contextmanager
    def limit_uplink(self, node_id: int, kilobits_per_second: int,
                     destinations: Sequence[int] = ()) -> Iterator[None]:
        """Gives node_id a slow interface with a queue of 1,000 packets.

        With destinations, only the packets to those nodes pass through it.
        """
        command = f"tc -netns node{node_id} qdisc"
        run_command(f"ip -netns node{node_id} link set uplink gso_max_segs 1")
        if destinations:
            # It only classifies: a packet without a class bypasses it. Some kernels lack prio.
            run_command(f"{command} add dev uplink root handle 2: htb")
            run_command(f"tc -netns node{node_id} class add dev uplink parent 2: classid 2:2"
                        " htb rate 1gbit quantum 1514")
        for other_id in destinations:
            run_command(f"tc -netns node{node_id} filter add dev uplink parent 2: protocol ip"
                        f" u32 match ip dst 10.0.{other_id}.2/32 flowid 2:2")
        run_command(f"{command} add dev uplink {'parent 2:2' if destinations else 'root'} handle 1:"
                    f" tbf rate {kilobits_per_second}kbit burst 16kb limit 1")
        run_command(f"{command} add dev uplink parent 1:1 pfifo limit 1000")
        yield
        run_command(f"{command} delete dev uplink root")

    def heal_links(self) -> None:
        run_command("nft flush ruleset")
        for node_id in self.addresses:
            run_command(f"tc qdisc replace dev node{node_id} root pfifo")


Network = LoopbackNetwork | RoutedNetwork
