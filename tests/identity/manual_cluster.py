"""A cluster whose nodes a test starts one by one with `tandemkv server`."""

import contextlib
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import tempfile
import time

from cluster_fixtures import Cluster, reserve_ports


def wait_until(predicate):
    deadline = time.monotonic() + 60
    while not predicate():
        assert time.monotonic() < deadline
        time.sleep(0.05)


class ManualCluster(Cluster):
    def __init__(self, directory, founder_count, replica_count, shard_count, name):
        super().__init__(directory)
        self.processes = {}
        self.base_port = reserve_ports(max(6, founder_count))
        self.config_path.write_text(
            f'name = "{name}"\nshard_count = {shard_count}\nreplica_count = {replica_count}\n'
            '[settings]\nwal_segment_bytes = "1MiB"\n')
        self.declare_nodes(*range(1, founder_count + 1), is_founder=True)

    def declare_nodes(self, *node_ids, is_founder=False):
        with self.config_path.open("a") as config:
            for node_id in node_ids:
                config.write(f"[[nodes]]\nid = {node_id}\nfounder = {json.dumps(is_founder)}\n"
                             f'address = "127.0.0.1:{self.base_port + node_id - 1}"\n')

    def assign_zones(self, zone_count):
        """Puts node N in the zone z(N % zone_count). Returns the node ids by zone."""
        zones = {}

        def add_zone(match):
            zone = f"z{int(match[1]) % zone_count}"
            zones.setdefault(zone, []).append(int(match[1]))
            return f'{match[0]}zone = "{zone}"\n'

        self.config_path.write_text(
            re.sub(r"(?m)^id = (\d+)\n", add_zone, self.config_path.read_text()))
        return zones

    def add_setting(self, assignment):
        self.config_path.write_text(
            self.config_path.read_text().replace("[settings]\n", f"[settings]\n{assignment}\n"))

    def vouch_for_disks(self):
        """Does what an operator must after a reboot of sole replicas."""
        wait_until(lambda: self.try_command(
            "shard", "vouch", "--all", "--disk-is-current", "--former-machine-is-reset")[0] == 0)

    def remove_cluster_id(self):
        """Makes the configuration equal to a copy from before `cluster create`."""
        self.config_path.write_text(re.sub("cluster_id = .*\n", "", self.config_path.read_text()))

    def add_cluster_id(self):
        """Has `cluster create` write the id of the running cluster, which an upgrade may assign."""
        wait_until(lambda: "cluster_id" in self.config_path.read_text()
                   or "Wrote cluster_id" in self.try_command("cluster", "create")[1])

    def get_data_directory(self, node_id):
        return self.directory / f"node-{node_id}" / "data"

    def start_command(self, *arguments, output=subprocess.PIPE):
        return subprocess.Popen(
            [self.program, *map(str, arguments), "--config", self.config_path],
            env=self.environment, stdout=output, stderr=subprocess.STDOUT, text=True)

    def try_command(self, *arguments):
        """Returns the exit status and the output."""
        process = self.start_command(*arguments)
        output = process.communicate(timeout=120)[0]
        return process.returncode, output

    def get_error(self, *arguments):
        exit_status, output = self.try_command(*arguments)
        assert exit_status == 1, output
        return output

    def spawn_nodes(self, *node_ids):
        """Returns when the nodes listen."""
        log_paths = {node_id: self.directory / f"node-{node_id}.log" for node_id in node_ids}
        for node_id, log_path in log_paths.items():
            with log_path.open("w") as log:
                self.processes[node_id] = self.start_command(
                    "server", "--node-id", node_id, "--data-directory",
                    self.get_data_directory(node_id), output=log)
        wait_until(lambda: all("listens on" in path.read_text() for path in log_paths.values()))

    def pause_nodes(self):
        for process in self.processes.values():
            process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WNOWAIT)

    def kill_nodes(self, *node_ids):
        for node_id in node_ids:
            self.processes[node_id].kill()
        for node_id in node_ids:
            self.processes.pop(node_id).wait()

    def wipe_nodes(self, *node_ids):
        self.kill_nodes(*node_ids)
        for node_id in node_ids:
            shutil.rmtree(self.get_data_directory(node_id))

    def clear_markers(self):
        """Has the effect of a reboot of all nodes, which must be stopped."""
        for path in self.runtime_directory.iterdir():
            path.unlink()

    def detach_volume(self, node_id):
        self.kill_nodes(node_id)
        return self.get_data_directory(node_id).rename(tempfile.mkdtemp(dir=self.directory))

    def create_cluster(self, *node_ids):
        self.spawn_nodes(*node_ids)
        assert self.run_client_command("cluster", "create", "--wait-seconds=60").startswith(
            "Created")
        self.wait_until_healthy()

    def get_status(self):
        return json.loads(self.run_client_command("status", "--json"))

    def wait_until_healthy(self):
        wait_until(lambda: self.try_command("status", "--check")[0] == 0)


@contextlib.contextmanager
def prepare_cluster(founder_count=3, replica_count=3, shard_count=4, name="game"):
    with tempfile.TemporaryDirectory(prefix="tandemkv-test-") as path:
        cluster = ManualCluster(pathlib.Path(path), founder_count, replica_count, shard_count, name)
        try:
            yield cluster
        finally:
            cluster.kill_nodes(*cluster.processes)
            for log_path in sorted(cluster.directory.glob("*.log")):
                print(log_path, *log_path.read_text().splitlines()[-20:], sep="\n")
