"""Additions to report_support.py: tandemkv-bench as the load, and counts of failures."""

import json
import subprocess
import time

from report_support import BUILD_DIRECTORY, PROJECT_DIRECTORY, wait_until

WORKLOAD_DIRECTORY = PROJECT_DIRECTORY / "bench/workloads"


class BenchLoad:
    """workload is the text of a workload file. The constructor returns once its records are loaded
    and the measured window has begun."""

    def __init__(self, cluster, workload, duration_seconds):
        workload_path = cluster.directory / "workload.toml"
        workload_path.write_text(workload)
        self.report_path = cluster.directory / "bench.json"
        self.log_path = cluster.directory / "bench.log"
        with self.report_path.open("w") as report_file, self.log_path.open("w") as log_file:
            self.process = subprocess.Popen(
                [*cluster.command_prefixes.get("bench", ()),
                 BUILD_DIRECTORY / "bin/tandemkv-bench", "--config", cluster.config, "--json",
                 "--workload", workload_path, f"--duration={duration_seconds}", "--spin-us=0"],
                stdout=report_file, stderr=log_file)
        cluster.child_processes.append(self.process)
        wait_until(lambda: self.is_measuring() or self.process.poll() is not None, 180)
        assert self.is_measuring(), self.log_path.read_text()
        self.start_time = time.monotonic()

    def is_measuring(self):
        return "measuring phase" in self.log_path.read_text()

    def wait_for_report(self):
        assert self.process.wait() == 0, self.log_path.read_text() + self.report_path.read_text()
        return json.loads(self.report_path.read_text())


def count_link_failures(cluster):
    return sum(line.endswith(" is down") and "the link to node" in line
               for node_id in cluster.nodes for line in cluster.read_log(node_id).splitlines())


def sum_terms(cluster):
    return sum(shard["term"] for shard in cluster.get_status()["shards"])
