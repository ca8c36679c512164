"""One run of a scenario: a fresh cluster, one load, and the final checks."""

import random
import shutil
from dataclasses import dataclass
from pathlib import Path

from cluster import NODE_IDS, SPARE_NODE_IDS, Cluster, Json, require_condition
from load import Load
from network import LoopbackNetwork, Network, RoutedNetwork

DEFAULT_WORKLOAD = Path(__file__).parent / "workload.toml"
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


class Run:
    def __init__(self, name: str, options: Options, is_routed: bool, settings: Json) -> None:
        self.options = options
        self.random = random.Random(f"{name} {options.seed}")
        self.figures: Json = {}
        directory = options.output_directory / name
        directory.mkdir()
        node_ids = NODE_IDS + SPARE_NODE_IDS
        network: Network = RoutedNetwork(node_ids) if is_routed else LoopbackNetwork(node_ids)
        self.cluster = Cluster(options.bin_directory, directory, network, settings)
        self.load: Load | None = None

    def get_routed_network(self) -> RoutedNetwork:
        assert isinstance(self.cluster.network, RoutedNetwork)
        return self.cluster.network

    def start_cluster(self) -> None:
        self.cluster.start_nodes(NODE_IDS)
        self.cluster.wait_until_healthy()

    def start_load(self, duration_seconds: float | None = None, workload: Path = DEFAULT_WORKLOAD,
                   assignments: tuple[str, ...] = ()) -> Load:
        """Returns when the measured window begins."""
        arguments = [f"--set={assignment}" for assignment in (
            f"groups.players.rate={self.options.rate}",
            f"groups.players.session_count={self.options.session_count}", *assignments)]
        self.load = Load(self.cluster, workload, duration_seconds or self.options.duration_seconds,
                         [f"--seed={self.options.seed}", *arguments,
                          f"--threads={1 + self.options.rate // RATE_PER_THREAD}"])
        self.load.wait_for_phase()
        return self.load

    def finish_load(self) -> Json:
        """Requires a passed history check and audit, and equal replicas. Returns the report."""
        assert self.load is not None
        report = self.load.wait_for_report()
        counts = self.load.check_history()
        require_condition(report["violation_count"] == 0 and report["audit_scope"] == "full",
                          f"audit_scope={report['audit_scope']} violations={report['violations']}")
        require_condition(counts["unanswered_request_count"] == 0, f"missing replies: {counts}")
        require_condition(counts["undecided_write_count"] == 0, f"unresolved writes: {counts}")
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
        if self.load is not None:
            self.load.process.kill()
            self.load.process.wait()
        self.cluster.kill_processes()
        self.cluster.network.close_network()
        if not keeps_files:
            shutil.rmtree(self.cluster.directory)
