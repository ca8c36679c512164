"""Additions to storage_support.py for tests of replicas that silently differ."""

import subprocess
import time
from pathlib import Path

from report_support import Client, Request, try_request, wait_until
from storage_support import StorageCluster

BALANCE = 1_000_000_000_123_456


class ConflictCluster(StorageCluster):
    """One node changes a digit of the first BALANCE that it gets, as a memory error would."""

    def start_cluster(self, faulty_node_id=1, fault_location="cell"):
        """fault_location is "cell" or "message"; see value_fault_shim.c."""
        library_path = self.directory / "value_fault_shim.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-fno-builtin", "-o", library_path,
                        Path(__file__).with_name("value_fault_shim.c"), "-ldl"], check=True)
        self.extra_environments[faulty_node_id] = {
            "LD_PRELOAD": f"{library_path}:{self.directory / 'storage_fault_shim.so'}",
            "VALUE_FAULT_LOCATION": fault_location,
            "VALUE_FAULT_FILE": str(self.directory / "value-fault"),
        }
        super().start_cluster()

    def transfer_leadership(self, node_id):
        self.require_command("shard", "transfer", 0, node_id)
        assert wait_until(lambda: self.get_leader_count(node_id) == 1, 20)

    def has_conflict(self):
        return "replicas differ" in self.get_status()["shards"][0]["problem"]

    def write_balance(self):
        """Node 2 leads, so only the replica of node 1 gets the wrong value."""
        self.transfer_leadership(2)
        with Client(self.config) as client:
            session = client.open_session()
            # A causal write has no witness record, so node 1 receives the value only once.
            session.execute_request(Request("causal").set_field("player", "coins", BALANCE))
            session.execute_request(Request().set_field("player", "name", "first"))
            assert int(self.read_balance()) == BALANCE
        time.sleep(0.5)

    def read_balance(self):
        """Returns the value or the TandemKVError of a strong read."""
        with Client(self.config) as client:
            return try_request(client, Request(timeout=2).get_field("player", "coins"))
