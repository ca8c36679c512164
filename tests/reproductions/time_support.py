"""Additions to report_support.py for the scripts about clocks, deadlines and client expiry.
"""

import re
import signal
import sys
import time

from report_support import FaultCluster, TandemKVError, wait_until

IS_CONTROL = "--control" in sys.argv


def get_option(name, default):
    """Returns the value of the command line option name, converted to the type of default."""
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def try_execute(session, request):
    """Returns the Reply, or the TandemKVError."""
    try:
        return session.execute_request(request)
    except TandemKVError as error:
        return error


class ClockCluster(FaultCluster):
    """A FaultCluster with any replica_count and with the default memory_bytes."""

    def __init__(self, node_count, replica_count, shard_count=1, **settings):
        super().__init__(node_count, shard_count, **{"memory_bytes": None, **settings})
        self.replica_count = replica_count

    def write_config(self):
        super().write_config()
        self.config.write_text(
            re.sub(
                r"replica_count = \d+",
                f"replica_count = {self.replica_count}",
                self.config.read_text(),
            )
        )

    def start_cluster(self):
        self.start_nodes(*self.founder_ids)
        self.require_command("cluster", "create")
        self.require_health()

    def get_leader(self, shard_index=0):
        assert wait_until(
            lambda: self.get_status()["shards"][shard_index]["leader"], 20
        ), "no leader"
        return self.get_status()["shards"][shard_index]["leader"]

    def signal_nodes(self, signal_number, *node_ids):
        for node_id in node_ids:
            self.nodes[node_id].send_signal(signal_number)

    def resume_suspended_nodes(self, *node_ids, stopped_seconds):
        """Continues stopped nodes as if both clocks had stood still for stopped_seconds.

        After 0.2 s the wall clock is stepped to the correct time, as a guest agent or NTP does.
        """
        for node_id in node_ids:
            self.set_faults(
                node_id,
                clock_offset_seconds=-stopped_seconds,
                monotonic_offset_seconds=-stopped_seconds,
            )
        self.signal_nodes(signal.SIGCONT, *node_ids)
        time.sleep(0.2)
        for node_id in node_ids:
            self.set_faults(node_id, monotonic_offset_seconds=-stopped_seconds)
