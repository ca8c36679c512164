"""Additions to storage_support.py for tests of a record that only one replica can read."""

import os
import time

from report_support import Client, Request, try_request
from storage_support import StorageCluster, invert_bytes

VALUE = os.urandom(30000)


class DamagedRecordCluster(StorageCluster):
    """Has 3 nodes and 1 shard. Only node 1 can read the record "damaged"."""

    def start_cluster(self, is_damaged=True):
        super().start_cluster()
        with Client(self.config) as client:
            client.open_session().execute_request(Request().set_field("damaged", "save", VALUE))
        self.write_accounts(200)
        self.require_command("shard", "compare")  # Starts a checkpoint.
        time.sleep(2)
        if is_damaged:
            self.stop_nodes(1)
            self.damage_record()
            self.start_nodes(1)
        self.require_health()
        self.require_command("shard", "transfer", 0, 1)

    def damage_record(self):
        self.stop_nodes(2, 3)
        for node_id in (2, 3):
            paths = [path for path in self.list_store_files(node_id)
                     if path.is_file() and VALUE in path.read_bytes()]
            assert paths, f"node {node_id} has not stored the value"
            for path in paths:
                invert_bytes(path, path.read_bytes().index(VALUE))
        self.start_nodes(2, 3)

    def kill_leader_after_increment(self, client, key="damaged", is_committed=False):
        """Unless is_committed, the increment takes the fast path and reaches no other log."""
        session = client.open_session()
        for _ in range(3):  # The client then knows the view, and uses the witnesses.
            session.execute_request(Request().increment_field("warm-up", "coins", 1))
        time.sleep(0.5)
        if not is_committed:
            self.require_command("shard", "throttle", 0, 1)
            for _ in range(20):  # A backlog of 20 s.
                client.open_session().execute_request(
                    Request("causal").set_field("backlog", "x", "x"))
        reply = session.execute_request(Request().increment_field(key, "coins", 1))
        assert reply.used_fast_path or is_committed, "the increment took the slow path"
        time.sleep(1 if is_committed else 0)
        self.stop_nodes(1)

    def read_field(self, key, field):
        """Returns the value or the TandemKVError of a strong read."""
        with Client(self.config) as client:
            return try_request(client, Request(timeout=2).get_field(key, field))

    def can_read_intact_record(self):
        return isinstance(self.read_field("player:7", "save"), bytes)
