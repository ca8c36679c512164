#!/usr/bin/env python3
"""A cluster of an earlier release that was killed under load opens whole, and upgrades.

Promise (docs/upgrade.md): 0.4.0 is upgraded one node at a time, and earlier releases by a restart
of the whole cluster. A first start may be interrupted. No acknowledged strong write is lost, and
the backups of all releases restore.
Steps: run versioned_load.py with the old client on old nodes, take an old backup under that load,
and kill all nodes. Then, by scenario:
- open: start all nodes with this build, kill them during their first starts, and start them again.
- rolling: start the old nodes again, and upgrade one at a time under the load of old and new
  clients. Nodes end by SIGTERM or SIGKILL, and first starts are interrupted.
- from-0.1.0: as open, from release 0.1.0, and one node returns only after the others serve.
Write with the new client, kill all nodes again, and compare every record with its model. Then
restore the old backup, and a new one, into a cluster with another shard count.
Expected: every account has its acknowledged version or the next, and the replicas are equal.

Usage: upgrade_after_kill_under_load.py [SCENARIO...] [--control]
RELEASE_DIRECTORY names a built checkout of 0.1.0, and PREVIOUS_RELEASE_DIRECTORY one of 0.2.0.
ROLLING_RELEASE_DIRECTORY names one of 0.4.0.
LOAD_SECONDS (8) is the duration of each phase of load, and ACCOUNT_COUNT (300) sets the data size.
--control: the old nodes and clients are this build too.
"""

import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import report_support
from report_support import (PROJECT_DIRECTORY, Client, FaultCluster, TandemKVError, report_result,
                            wait_until)
from versioned_load import describe_violation, open_versions, read_records

IS_CONTROL = "--control" in sys.argv
LOAD_SECONDS = float(os.environ.get("LOAD_SECONDS", 8))
ACCOUNT_COUNT = int(os.environ.get("ACCOUNT_COUNT", 300))
RELEASE_VARIABLES = {"open": "PREVIOUS_RELEASE_DIRECTORY", "rolling": "ROLLING_RELEASE_DIRECTORY",
                     "from-0.1.0": "RELEASE_DIRECTORY"}


def require_promise(is_kept, description):
    if not is_kept:
        report_result(False, description)


def select_release(directory):
    """Selects the program of the nodes and commands that start from now on."""
    report_support.BINARY = directory / "build/bin/tandemkv"


class UpgradedCluster(FaultCluster):
    def start_load(self, release_directory, first_account=0, end_account=ACCOUNT_COUNT):
        process = subprocess.Popen(
            [sys.executable, "-B", Path(__file__).with_name("versioned_load.py"), self.config,
             self.directory / "versions", str(first_account), str(end_account)],
            env={**os.environ, "PYTHONPATH": str(release_directory / "clients/python"),
                 "TANDEMKV_LIBRARY": str(release_directory / "build/lib/libtandemkv.so")})
        self.child_processes.append(process)
        return process

    def stop_load(self, process, signal_number=signal.SIGKILL):
        process.send_signal(signal_number)
        require_promise(process.wait() in (0, -signal.SIGKILL),
                        f"the load exited with {process.returncode}")

    def check_nodes_run(self, node_ids):
        for node_id in node_ids:
            require_promise(self.nodes[node_id].poll() is None,
                            f"node {node_id} has exited: {self.read_log(node_id)[-1500:]}")

    def check_health(self):
        is_healthy = wait_until(self.is_healthy, 90)
        self.check_nodes_run(self.founder_ids)
        require_promise(is_healthy, self.run_command("status").stdout)

    def interrupt_starts(self, *node_ids):
        for max_delay_seconds in (0.05, 0.15, 0.4, 1.2):
            self.start_nodes(*node_ids)
            time.sleep(random.uniform(max_delay_seconds / 3, max_delay_seconds))
            self.check_nodes_run(node_ids)
            self.stop_nodes(*node_ids)
        self.start_nodes(*node_ids)

    def check_command(self, *arguments):
        result = self.run_command(*arguments, timeout_seconds=300)
        require_promise(result.returncode == 0, f"{arguments}: {result.stdout}{result.stderr}")

    def check_accounts(self, phase, min_versions, max_versions):
        """An unacknowledged request may have added 1 to an item of max_versions."""
        with Client(self.config, default_timeout=60) as client:
            session = client.open_session()
            for account in range(ACCOUNT_COUNT):
                try:
                    violation = describe_violation(account, read_records(session, account),
                                                   min_versions[account], max_versions[account] + 1)
                except TandemKVError as error:
                    violation = f"account {account}: {error!r}"
                require_promise(not violation, f"{phase}: {violation}")
        print(f"{phase}: {sum(min_versions)} acknowledged versions are present", flush=True)

    def take_backup(self, name, versions):
        """Returns the arguments of check_restore."""
        min_versions = list(versions)
        self.check_command("backup", self.directory / name)
        return name, min_versions, list(versions)

    def check_restore(self, name, min_versions, max_versions):
        self.stop_nodes(*self.founder_ids)
        for node_id in self.founder_ids:
            shutil.rmtree(self.get_data_directory(node_id))
            self.clear_runtime_directory(node_id)
        self.shard_count += 1
        self.write_config()
        self.start_cluster()
        self.check_command("restore", self.directory / name)
        self.check_accounts(f"restore of {name}", min_versions, max_versions)


def upgrade_each_node(cluster, old_directory):
    cluster.start_nodes(*cluster.founder_ids)
    cluster.check_health()
    loads = [cluster.start_load(old_directory, end_account=ACCOUNT_COUNT // 2),
             cluster.start_load(PROJECT_DIRECTORY, first_account=ACCOUNT_COUNT // 2)]
    select_release(PROJECT_DIRECTORY)
    for node_id in random.sample(cluster.founder_ids, len(cluster.founder_ids)):
        time.sleep(LOAD_SECONDS / 3)
        cluster.stop_nodes(node_id, signal_number=random.choice((signal.SIGTERM, signal.SIGKILL)))
        if random.random() < 0.5:
            cluster.interrupt_starts(node_id)
        else:
            cluster.start_nodes(node_id)
        cluster.check_health()
    time.sleep(LOAD_SECONDS / 3)
    for load in loads:
        cluster.stop_load(load, signal.SIGTERM)


def run_scenario(scenario):
    old_directory = (PROJECT_DIRECTORY if IS_CONTROL
                     else Path(os.environ[RELEASE_VARIABLES[scenario]]).resolve())
    with UpgradedCluster(node_count=3, shard_count=3, checkpoint_interval="2s") as cluster:
        versions = open_versions(cluster.directory / "versions", ACCOUNT_COUNT)
        select_release(old_directory)
        cluster.start_cluster()
        load = cluster.start_load(old_directory)
        time.sleep(LOAD_SECONDS)
        old_backup = cluster.take_backup("old.backup", versions)
        time.sleep(random.uniform(0.5, 1) * LOAD_SECONDS)
        cluster.stop_nodes(*cluster.founder_ids)
        cluster.stop_load(load)
        assert sum(versions) > 0, "the load has written nothing"
        if scenario == "rolling":
            upgrade_each_node(cluster, old_directory)
        else:
            select_release(PROJECT_DIRECTORY)
            late_ids = cluster.founder_ids[-1:] if scenario == "from-0.1.0" else []
            cluster.interrupt_starts(*(set(cluster.founder_ids) - set(late_ids)))
            if late_ids:
                require_promise(wait_until(
                    lambda: cluster.run_command("set", "probe", "a", 1).returncode == 0, 90),
                    "a majority of upgraded nodes does not serve")
                cluster.check_accounts(f"{scenario}, without a minority", versions, versions)
                cluster.interrupt_starts(*late_ids)
        cluster.check_health()
        cluster.check_accounts(f"{scenario}, after the upgrade", versions, versions)
        load = cluster.start_load(PROJECT_DIRECTORY)
        time.sleep(LOAD_SECONDS / 2)
        new_backup = cluster.take_backup("new.backup", versions)
        time.sleep(LOAD_SECONDS / 2)
        cluster.check_nodes_run(cluster.founder_ids)
        cluster.stop_nodes(*cluster.founder_ids)
        cluster.stop_load(load)
        cluster.start_nodes(*cluster.founder_ids)
        cluster.check_health()
        cluster.check_accounts(f"{scenario}, after another kill", versions, versions)
        cluster.check_command("shard", "compare")
        cluster.check_restore(*old_backup)
        cluster.check_restore(*new_backup)


if __name__ == "__main__":
    scenarios = [name for name in sys.argv[1:] if name != "--control"] or list(RELEASE_VARIABLES)
    for name in scenarios:
        run_scenario(name)
    report_result(True, ", ".join(scenarios))
