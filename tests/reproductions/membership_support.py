"""Additions to report_support.py for scenarios with node changes, copied disks and reboots.
"""

from concurrent.futures import ThreadPoolExecutor
import collections
import signal
import subprocess
import sys
from report_support import Client, FaultCluster, Request, TandemKVError, try_request, wait_until

IS_CONTROL = "--control" in sys.argv


class MembershipCluster(FaultCluster):
    """A FaultCluster with a free replica_count, and a data directory that can differ between
    starts."""

    def __init__(self, node_count=5, replica_count=None, **options):
        super().__init__(node_count=node_count, **options)
        self.replica_count = replica_count or min(node_count, 5)
        self.data_directories = {}  # By node id; overrides the default path.

    def write_config(self):
        super().write_config()
        self.config.write_text(
            self.config.read_text().replace(
                f"replica_count = {min(len(self.founder_ids), 5)}",
                f"replica_count = {self.replica_count}",
            )
        )

    def get_data_directory(self, node_id):
        return self.data_directories.get(node_id, super().get_data_directory(node_id))

    def terminate_nodes(self, *node_ids):
        self.stop_nodes(*node_ids, signal_number=signal.SIGTERM)

    def wait_until_listening(self, node_id, start_count):
        """Waits until the log of node_id shows start_count completed starts."""
        assert wait_until(
            lambda: self.read_log(node_id).count("listens on") >= start_count, 30
        ), self.read_log(node_id)

    def list_exited_nodes(self):
        return {
            node_id: process.returncode
            for node_id, process in self.nodes.items()
            if process.poll() is not None
        }

    def write_coins(self, coins, key_count=40):
        """Sets the field "coins" of key_count records with strong writes, all of which must be
        acknowledged."""
        with Client(self.config, default_timeout=15) as client:
            for index in range(key_count):
                outcome = try_request(
                    client, Request().set_field(f"wallet:{index}", "coins", str(coins))
                )
                assert not isinstance(outcome, TandemKVError), outcome

    def read_coins(self, key_count=40, timeout_seconds=3):
        """Returns how many strong reads returned each value or error type."""

        def read_record(index):
            outcome = try_request(client, Request().get_field(f"wallet:{index}", "coins"))
            return (
                type(outcome).__name__
                if isinstance(outcome, TandemKVError)
                else outcome and outcome.decode()
            )

        with Client(self.config, default_timeout=timeout_seconds) as client, ThreadPoolExecutor(
            key_count
        ) as pool:
            return dict(collections.Counter(pool.map(read_record, range(key_count))))


def copy_directory(source, target):
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)


class LabelledCluster(MembershipCluster):
    """A MembershipCluster whose nodes have the zone and host of labels, which maps a node id to
    (zone, host)."""

    def __init__(self, labels, **options):
        super().__init__(**options)
        self.labels = labels

    def write_config(self):
        super().write_config()
        text = self.config.read_text()
        for node_id, (zone, host) in self.labels.items():
            text = text.replace(
                f"\nid = {node_id}\n", f'\nid = {node_id}\nzone = "{zone}"\nhost = "{host}"\n'
            )
        self.config.write_text(text)

    def list_concentrated_shards(self, zone):
        """Returns the shards that have a majority of their voters in zone."""
        return [
            shard["shard"]
            for shard in self.get_status()["shards"]
            if 2 * sum(self.labels[node_id][0] == zone for node_id in shard["voters"])
            > len(shard["voters"])
        ]
