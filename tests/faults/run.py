"""One run of a scenario: a fresh cluster, one load, and the final checks."""

import random
import shutil
from dataclasses import dataclass
from pathlib import Path

from cluster import NODE_IDS, SHARD_COUNT, SPARE_NODE_IDS, Cluster, Json
from load import Load
from network import LoopbackNetwork, Network, RoutedNetwork

DEFAULT_WORKLOAD = Path(__file__).parent / "workload.toml"
PEAK_WORKLOAD = Path(__file__).parents[2] / "bench/workloads/peak_recipes.toml"
RATE_PER_THREAD = 30_000  # Recording a history slows the generator.


@dataclass
class Options:
    bin_directory: Path
    output_directory: Path
    seed: int
    duration_seconds: float
    trial_count: int
    rate: int
    session_count: int
    peak_rate: int
    settings: Json
    release_bin_directory: Path


class Run:
    def __init__(self, name: str, options: Options, is_routed: bool, settings: Json) -> None:
        self.options = options
        self.random = random.Random(f"{name} {options.seed}")
        self.figures: Json = {}
        directory = options.output_directory / name
        directory.mkdir()
        node_ids = NODE_IDS + SPARE_NODE_IDS
        network: Network = RoutedNetwork(node_ids) if is_routed else LoopbackNetwork(node_ids)
        self.cluster = Cluster(options.bin_directory, directory, network,
                               settings | options.settings)
        self.load: Load | None = None
        self.peak_load: Load | None = None

    def get_routed_network(self) -> RoutedNetwork:
        assert isinstance(self.cluster.network, RoutedNetwork)
        return self.cluster.network

    def start_cluster(self) -> None:
        self.cluster.start_nodes(NODE_IDS)
        self.cluster.get_output("cluster", "create", "--wait-seconds=30")
        self.cluster.wait_until_healthy()

    def start_load(self, duration_seconds: float | None = None, workload: Path = DEFAULT_WORKLOAD,
                   assignments: tuple[str, ...] = ()) -> Load:
        """Returns when the measured window begins."""
        duration_seconds = duration_seconds or self.options.duration_seconds
        if self.options.peak_rate:
            self.start_peak_load(duration_seconds)
        arguments = [f"--set={assignment}" for assignment in (
            f"groups.players.rate={self.options.rate}",
            f"groups.players.session_count={self.options.session_count}", *assignments)]
        self.load = Load(self.cluster, workload, duration_seconds,
                         [f"--seed={self.options.seed}", *arguments,
                          f"--threads={1 + self.options.rate // RATE_PER_THREAD}"])
        self.load.wait_for_phase()
        return self.load

    def start_peak_load(self, duration_seconds: float) -> None:
        """The history holds the requests of one shard."""
        self.peak_load = Load(self.cluster, PEAK_WORKLOAD, duration_seconds + 3, [
            f"--seed={self.options.seed}", f"--rate={self.options.peak_rate}",
            f"--history-shards={self.options.seed % SHARD_COUNT}",
            f"--threads={1 + self.options.peak_rate // (2 * RATE_PER_THREAD)}"], name="peak")
        self.peak_load.wait_for_phase()

    def finish_load(self) -> Json:
        """Requires a passed history check and audit, and equal replicas. Returns the report."""
        assert self.load is not None
        report, counts = self.load.check_results()
        if self.peak_load is not None:
            peak_report, peak_counts = self.peak_load.check_results()
            self.figures |= {"peak_request_count": peak_counts["request_count"], **{
                f"peak_{name}": round(peak_report[name]) for name in (
                    "offered_ops_per_second", "completed_ops_per_second",
                    "lost_causal_write_count")}}
        self.cluster.start_nodes([node_id for node_id in self.cluster.member_ids
                                  if node_id not in self.cluster.processes])
        self.cluster.wait_until_healthy()
        self.cluster.get_output("shard", "compare")
        exact_count = counts["exact_observation_count"]
        observation_count = sum(count for name, count in counts.items() if "observation" in name)
        self.figures |= {
            "request_count": counts["request_count"],
            "exact_observation_ratio": round(exact_count / observation_count, 3),
            **{name: round(report[name], 3) for name in (
                "failed_operation_count", "lost_causal_write_count", "max_unavailable_ms",
                "fast_path_ratio")}}
        return report

    def close_run(self, keeps_files: bool) -> None:
        for load in filter(None, [self.load, self.peak_load]):
            load.process.kill()
            load.process.wait()
        self.cluster.kill_processes()
        self.cluster.network.close_network()
        if not keeps_files:
            shutil.rmtree(self.cluster.directory)
