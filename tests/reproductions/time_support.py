"""Additions to report_support.py for the scripts about clocks, deadlines and client expiry.
"""

import re
import signal
import sys
import time

from report_support import Client, FaultCluster, Request, TandemKVError, report_result, wait_until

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


def check_record_survives_reboot(ttl_seconds, clock_offset_seconds):
    """Reports whether the only node of a cluster keeps a record while its clock is ahead."""

    def read_owner(timeout_seconds):
        with Client(cluster.config, default_timeout=timeout_seconds) as client:
            reply = try_execute(client.open_session(), Request().get_field("lock:1", "owner"))
        return reply if isinstance(reply, TandemKVError) else reply.results[0].value

    with ClockCluster(1, 1) as cluster:
        cluster.start_cluster()
        with Client(cluster.config) as client:
            client.open_session().execute_request(
                Request().set_field("lock:1", "owner", "a").set_expiry("lock:1", ttl_seconds)
            )
        cluster.stop_nodes(1, signal_number=signal.SIGTERM)
        cluster.clear_runtime_directory(1)
        cluster.set_faults(1, clock_offset_seconds=0 if IS_CONTROL else clock_offset_seconds)
        cluster.start_nodes(1)
        cluster.vouch_for_disks()
        assert wait_until(lambda: "1 of 1 available" in cluster.run_command("status").stdout, 60)
        first_owner = read_owner(5)
        cluster.set_faults(1)
        cluster.require_command("clock", "confirm")
        second_owner = read_owner(15)
        report_result(
            first_owner is not None and second_owner == b"a",
            f"with the wrong clock: {first_owner!r}; with the correct one: {second_owner!r}",
        )
