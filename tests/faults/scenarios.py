"""The scenarios of the fault suite. docs/guarantees.md relates them to the promises."""

import contextlib
import itertools
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from archive_scenario import run_archive_faults, run_standby_failover
from cluster import NODE_IDS, SHARD_COUNT, SPARE_NODE_IDS, Json, require_condition, wait_until
from datagram_scenarios import DATAGRAM_CLIENTS, run_blocked_datagrams, run_lossy_datagrams
from gateway_failover import run_gateway_failover
from growth_scenarios import make_growth_under_faults, run_growth
from health_scenarios import (MANY_CLIENTS, make_cpu_shortage, make_hung_disk, run_flapping_node,
                              run_limited_links, run_saturated_loops, run_unreachable_leader)
from interface_load import InterfaceLoad
from load import Load
from network import CLIENTS
from run import PEAK_WORKLOAD, Run

REQUEST_TIMEOUT_SECONDS = 2  # The default of a workload.
LEADER_CRASH_WORKLOAD = Path(__file__).parents[2] / "bench/workloads/leader_crash.toml"
SMALL_NODE_MEBIBYTES = 512
QUICK_LEADER_RETURN = {"leader_return_delay": "500ms"}
# Checkpoints, WAL truncation, snapshots and cold reads then occur within seconds.
SMALL_CAPACITIES = QUICK_LEADER_RETURN | {
    "wal_segment_bytes": "1MiB", "checkpoint_wal_bytes": "4MiB", "retained_log_bytes": "1MiB",
    "cache_bytes": "16MiB"}
COLD_RECORDS = QUICK_LEADER_RETURN | {"cache_bytes": "2MiB", "checkpoint_interval": "1s"}
# Most values are truncated, records are evicted and expire in several steps, and a snapshot
# transfer spans several checkpoints.
STORAGE_CHURN = SMALL_CAPACITIES | {
    "large_value_bytes": 16, "cache_bytes": "4MiB", "checkpoint_interval": "300ms",
    "expiry_step_cells": 64, "snapshot_chunk_bytes": "16KiB", "snapshot_bytes_per_second": "8MiB"}


def inject_faults(run: Run, load: Load, faults: Sequence[Callable[[Run], None]]) -> None:
    """Runs faults in turn for as long as the load lasts. Each undoes itself."""
    run.figures["fault_count"] = 0
    for inject_fault in itertools.cycle(faults):
        time.sleep(run.random.uniform(0.1, 1))
        if load.get_remaining_seconds() < 0:
            break
        run.cluster.log_event(inject_fault.__name__)
        inject_fault(run)
        run.figures["fault_count"] += 1


def repeat_faults(run: Run, faults: Sequence[Callable[[Run], None]]) -> None:
    inject_faults(run, run.start_load(), faults)
    run.finish_load()


def split_nodes(run: Run) -> tuple[list[int], list[int]]:
    """Returns a random minority and the other nodes."""
    minority = run.random.sample(NODE_IDS, run.random.randint(1, 2))
    return minority, [node_id for node_id in NODE_IDS if node_id not in minority]


def hold_fault(run: Run) -> None:
    """Some faults end before the failure timeout, and some outlast a request's timeout."""
    time.sleep(run.random.choice([0.05, 0.4, 0.7, 1.2, 2.5]))


@contextlib.contextmanager
def crash_minority(run: Run) -> Iterator[list[int]]:
    minority, _ = split_nodes(run)
    run.cluster.stop_nodes(minority)
    yield minority
    hold_fault(run)
    run.cluster.start_nodes(minority)


def kill_minority(run: Run) -> None:
    with crash_minority(run):
        pass


def reboot_minority(run: Run) -> None:
    run.cluster.wait_until_healthy()
    with crash_minority(run) as minority:
        run.cluster.delete_files(minority, "runtime")


def wipe_minority(run: Run) -> None:
    run.cluster.wait_until_healthy()
    with crash_minority(run) as minority:
        run.cluster.delete_files(minority, "data")
        if run.random.random() < 0.5:
            run.cluster.delete_files(minority, "runtime")
    run.cluster.wait_until_healthy()


def restore_old_disks(run: Run) -> None:
    cluster = run.cluster
    cluster.wait_until_healthy()
    minority, _ = split_nodes(run)
    cluster.pause_nodes(minority)
    for node_id in minority:
        shutil.copytree(cluster.get_path(node_id, "data"), cluster.get_path(node_id, "copy"))
    cluster.send_signal(minority, signal.SIGCONT)
    time.sleep(1.5)
    cluster.stop_nodes(minority)
    cluster.delete_files(minority, "data")
    for node_id in minority:
        cluster.get_path(node_id, "copy").rename(cluster.get_path(node_id, "data"))
    if run.random.random() < 0.5:
        cluster.delete_files(minority, "runtime")
    cluster.start_nodes(minority)
    cluster.wait_until_healthy()


def pause_minority(run: Run) -> None:
    minority, _ = split_nodes(run)
    run.cluster.pause_nodes(minority)
    hold_fault(run)
    run.cluster.send_signal(minority, signal.SIGCONT)


def transfer_leadership(run: Run) -> None:
    run.cluster.wait_until_healthy()
    run.cluster.get_output("shard", "transfer", str(run.random.randrange(SHARD_COUNT)),
                           str(run.random.choice(NODE_IDS)))


def kill_all_nodes(run: Run) -> None:
    run.cluster.stop_nodes(NODE_IDS)
    run.cluster.start_nodes(NODE_IDS)
    run.cluster.wait_until_healthy()


def reboot_all_nodes(run: Run) -> None:
    run.cluster.wait_until_healthy()
    run.cluster.stop_nodes(NODE_IDS)
    run.cluster.delete_files(NODE_IDS, "runtime")
    run.cluster.start_nodes(NODE_IDS)
    run.cluster.wait_until_healthy()


def heal_later(run: Run, description: str) -> None:
    run.cluster.log_event(description)
    hold_fault(run)
    run.get_routed_network().heal_links()
    run.cluster.log_event("heal")


def partition_minority(run: Run) -> None:
    """Clients still reach the deposed leaders."""
    minority, majority = split_nodes(run)
    run.get_routed_network().partition_nodes(minority, majority)
    heal_later(run, f"nodes {minority}")


def isolate_minority(run: Run) -> None:
    minority, majority = split_nodes(run)
    run.get_routed_network().partition_nodes(minority, [CLIENTS, *majority])
    heal_later(run, f"nodes {minority}")


def partition_one_way(run: Run) -> None:
    sources, destinations = run.random.sample(split_nodes(run), 2)
    run.get_routed_network().drop_packets(sources, destinations)
    heal_later(run, f"from {sources} to {destinations}")


def partition_around_one_node(run: Run) -> None:
    node_ids = run.random.sample(NODE_IDS, 4)
    run.get_routed_network().partition_nodes(node_ids[:2], node_ids[2:])
    heal_later(run, f"between {node_ids[:2]} and {node_ids[2:]}")


def drop_replies(run: Run) -> None:
    minority, _ = split_nodes(run)
    run.get_routed_network().drop_packets(minority, [CLIENTS])
    heal_later(run, f"nodes {minority}")


def slow_links(run: Run) -> None:
    minority, majority = split_nodes(run)
    for node_id in minority:
        run.get_routed_network().limit_bandwidth(node_id, 2000)
    run.get_routed_network().drop_packets(majority[:1], [CLIENTS, *NODE_IDS], loss_percent=10)
    heal_later(run, f"slow to {minority}, lossy from {majority[0]}")


PROCESS_FAULTS = [kill_minority, pause_minority, reboot_minority, transfer_leadership]
DISK_FAULTS = [wipe_minority, restore_old_disks]
TOTAL_FAULTS = [kill_all_nodes, reboot_all_nodes]
NETWORK_FAULTS = [partition_minority, isolate_minority, partition_one_way,
                  partition_around_one_node, drop_replies, slow_links]


def make_fault_loop(faults: Sequence[Callable[[Run], None]]) -> Callable[[Run], None]:
    def run_fault_loop(run: Run) -> None:
        run.start_cluster()
        repeat_faults(run, run.random.sample(faults, len(faults)))
    return run_fault_loop


def request_transfer(run: Run) -> None:
    """The end of a split restores even leaders, and so may revoke the transfer."""
    run.cluster.run_command("shard", "transfer", str(run.random.randrange(SHARD_COUNT)),
                            str(run.random.choice(NODE_IDS)))


def inject_mixed_faults(run: Run, load: Load) -> None:
    faults = [request_transfer if fault is transfer_leadership else fault
              for fault in PROCESS_FAULTS + DISK_FAULTS + TOTAL_FAULTS + NETWORK_FAULTS]
    inject_faults(run, load, run.random.sample(faults, len(faults)))


def make_interface_loop(faults: Sequence[Callable[[Run], None]]) -> Callable[[Run], None]:
    def run_interface_loop(run: Run) -> None:
        run.start_cluster()
        interface_load = InterfaceLoad(run.cluster, run.options.seed)
        with interface_load.run_sessions():
            repeat_faults(run, run.random.sample(faults, len(faults)))
        run.figures |= interface_load.check_events()
    return run_interface_loop


def require_no_miss(report: Json) -> None:
    require_condition(report["failed_operation_count"] == report["lost_causal_write_count"] == 0,
                      f"failed_operation_count={report['failed_operation_count']} "
                      f"lost_causal_write_count={report['lost_causal_write_count']} "
                      f"errors={report['errors']}")


def run_steady(run: Run) -> None:
    run.start_cluster()
    run.start_load()
    first_term_sum = run.cluster.sum_terms()
    require_no_miss(run.finish_load())
    run.figures["election_count"] = run.cluster.sum_terms() - first_term_sum


def run_peak_after_load(run: Run) -> None:
    """The main job starts while the checkpoints of its bulk load are still running."""
    run.start_cluster()
    run.load = Load(run.cluster, PEAK_WORKLOAD, run.options.duration_seconds, [
        "--rate=200000", "--set=warmup_seconds=0", "--history-shards=0", "--threads=4"])
    run.load.wait_for_phase()
    require_no_miss(run.finish_load())


def limit_uplink(run: Run, load: Load) -> None:
    with run.get_routed_network().limit_uplink(1, kilobits_per_second=4000):
        time.sleep(max(0, load.get_remaining_seconds()))


def limit_downlink(run: Run, load: Load) -> None:
    run.get_routed_network().limit_bandwidth(1, kilobits_per_second=12000)
    time.sleep(max(0, load.get_remaining_seconds()))
    run.get_routed_network().heal_links()


def make_overload(limit_node: Callable[[Run, Load], None]) -> Callable[[Run], None]:
    """Node 1 gets more requests than it can serve, from many clients."""
    def run_overload(run: Run) -> None:
        run.start_cluster()
        load = run.start_load(assignments=MANY_CLIENTS)
        first_term_sum = run.cluster.sum_terms()
        limit_node(run, load)
        report = run.finish_load()
        run.figures["errors"] = {name: error["count"] for name, error in report["errors"].items()}
        require_condition(report["errors"].keys() & {"overloaded", "indeterminate"},
                          "node 1 was not overloaded")
        election_count = run.cluster.sum_terms() - first_term_sum
        require_condition(election_count == 0 and report["lost_causal_write_count"] == 0,
                          f"election_count={election_count} with {run.figures}")
    return run_overload


def run_extreme_requests(run: Run) -> None:
    """The simulator counts work, so only real processes show whether it delays a heartbeat."""
    run.start_cluster()
    run.start_load()
    first_term_sum = run.cluster.sum_terms()
    generator = subprocess.run(
        [run.cluster.bin_directory / "tandemkv-extreme", "--config", run.cluster.config_path],
        capture_output=True, text=True, timeout=1200, check=False)
    require_condition(generator.returncode == 0, generator.stdout + generator.stderr)
    report = run.finish_load()
    run.figures["election_count"] = run.cluster.sum_terms() - first_term_sum
    require_condition(run.figures["election_count"] == report["failed_operation_count"] ==
                      report["lost_causal_write_count"] == 0, str(run.figures))


def run_extreme_requests_on_small_nodes(run: Run) -> None:
    run_extreme_requests(run)
    run.figures["peak_mebibytes"] = max(
        int(Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024
        for process in run.cluster.processes.values())
    require_condition(run.figures["peak_mebibytes"] <= SMALL_NODE_MEBIBYTES, str(run.figures))


def run_uncontended(run: Run) -> None:
    """fast_path_ratio of the run is that of strong writes with no conflict and no dependency."""
    run.start_cluster()
    run.start_load(workload=Path(__file__).parent / "uncontended.toml",
                   assignments=("groups.players.session_count=50000",))
    require_no_miss(run.finish_load())


def run_planned_restart(run: Run) -> None:
    run.start_cluster()
    load = run.start_load()
    for node_id in NODE_IDS:
        require_condition(load.get_remaining_seconds() > 0,
                          f"the load ended before the restart of node {node_id}; raise --duration")
        run.cluster.stop_nodes([node_id], signal.SIGTERM)
        run.cluster.start_nodes([node_id])
        run.cluster.wait_until_healthy()
        time.sleep(max(0, load.get_remaining_seconds() / 10))
    require_no_miss(run.finish_load())


def run_node_replacement(run: Run) -> None:
    """Replaces a dead node, and then a running one while another node crashes."""
    cluster = run.cluster
    run.start_cluster()
    load = run.start_load()
    dead_id, running_id, crashing_id = run.random.sample(NODE_IDS, 3)
    cluster.stop_nodes([dead_id])
    for old_id, new_id in zip([dead_id, running_id], SPARE_NODE_IDS):
        require_condition(load.get_remaining_seconds() > 0,
                          f"the load ended before node {old_id} was replaced; raise --duration")
        cluster.declare_node(new_id)
        cluster.start_nodes([new_id])
        wait_until(lambda: "listens" in cluster.get_path(new_id, "log").read_text(),
                   f"node {new_id} listened")
        cluster.get_output("node", "replace", str(old_id), str(new_id), "--no-wait")
        if old_id == running_id:
            cluster.stop_nodes([crashing_id])
            cluster.start_nodes([crashing_id])
        cluster.get_output("node", "remove", str(old_id))
        cluster.member_ids.remove(old_id)
    cluster.stop_nodes([running_id])
    run.finish_load()


def run_three_of_five(run: Run) -> None:
    run.start_cluster()
    run.cluster.stop_nodes(run.random.sample(NODE_IDS, 2))
    run.start_load()
    require_no_miss(run.finish_load())


def run_two_of_five(run: Run) -> None:
    outage_seconds = REQUEST_TIMEOUT_SECONDS + 1
    run.start_cluster()
    load = run.start_load(2 * outage_seconds + run.options.duration_seconds)
    for is_paused in (False, True):
        time.sleep(0.5)
        majority = run.random.sample(NODE_IDS, 3)
        if is_paused:
            run.cluster.pause_nodes(majority)
        else:
            run.cluster.stop_nodes(majority)
        start_time = time.monotonic_ns()
        time.sleep(outage_seconds)
        load.majority_losses.append((start_time, time.monotonic_ns()))
        if is_paused:
            run.cluster.send_signal(majority, signal.SIGCONT)
        else:
            run.cluster.start_nodes(majority)
        run.cluster.wait_until_healthy()
    run.finish_load()
    # The check of the history has shown that none of these succeeded before the majority returned.
    latencies = [latency for start_time, end_time in load.majority_losses for latency in
                 load.get_strong_latencies(start_time, end_time - REQUEST_TIMEOUT_SECONDS * 10**9)]
    require_condition(latencies, "no strong request was sent while the majority was down")
    run.figures |= {"refused_request_count": len(latencies),
                    "max_refusal_ms": round(max(latencies) * 1000)}


def run_full_disk(run: Run) -> None:
    cluster = run.cluster
    node_id = run.random.choice(NODE_IDS)
    data_directory = cluster.get_path(node_id, "data")
    data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", data_directory], check=True)
    try:
        run.start_cluster()
        run.start_load()

        def fill_disk() -> bool:
            # The node frees space when it truncates its WAL, so this repeats.
            with contextlib.suppress(OSError), (data_directory / "filler").open("ab") as filler:
                while True:
                    filler.write(bytes(1 << 20))
            return "No space left" in cluster.get_path(node_id, "log").read_text()

        wait_until(fill_disk, f"node {node_id} reported the full disk")
        wait_until(lambda: fill_disk() and all(shard["is_available"] and shard["leader"] != node_id
                                               for shard in cluster.get_shards()),
                   f"every shard served without node {node_id}")
        cluster.check_processes()
        (data_directory / "filler").unlink()
        run.finish_load()
    finally:
        subprocess.run(["umount", "--lazy", data_directory], check=True)


def find_key_on_first_shard(run: Run) -> str:
    """Observes which shard commits a write. The cluster must be idle."""
    def is_on_first_shard(key: str) -> bool:
        def get_last_index() -> int:
            shard = run.cluster.get_shards()[0]
            return int(shard["commit_index"] + shard["pending_entry_count"])

        previous_index = get_last_index()
        run.cluster.get_output("set", key, "field", "before")
        return get_last_index() > previous_index

    keys = (f"probe:{number}" for number in itertools.count())
    # An election also appends an entry, so one observation is not enough.
    return next(key for key in keys if all(is_on_first_shard(key) for _ in range(3)))


def run_leader_crash(run: Run) -> None:
    min_lost_count = 5000
    cluster = run.cluster
    run.start_cluster()
    probe_key = find_key_on_first_shard(run)
    load = run.start_load(20, LEADER_CRASH_WORKLOAD)
    load.wait_for_phase("stalled")
    wait_until(lambda: cluster.get_shards()[0]["pending_entry_count"] > min_lost_count * 1.3,
               "the backlog was reached")
    before = cluster.get_shards()[0]
    cluster.get_output("set", probe_key, "field", "acknowledged")
    after = cluster.get_shards()[0]
    cluster.stop_nodes([after["leader"]])
    require_condition(after["commit_index"] == before["commit_index"] and
                      after["term"] == before["term"],
                      f"the probe write may have been committed: before={before} after={after}")
    report = run.finish_load()
    require_condition(cluster.get_output("get", probe_key, "field") == "acknowledged",
                      "the acknowledged probe write was not recovered from the witnesses")
    require_condition(report["lost_causal_write_count"] >= min_lost_count,
                      f"lost_causal_write_count={report['lost_causal_write_count']} is too low")
    run.figures["pending_entry_count"] = after["pending_entry_count"]


def make_failover_trials(is_silent: bool) -> Callable[[Run], None]:
    """max_unavailable_ms of the run is the failover time in the worst trial."""
    def run_failover_trials(run: Run) -> None:
        cluster = run.cluster
        run.start_cluster()
        load = run.start_load(3 * run.options.trial_count)
        run.figures["trial_count"] = 0
        while run.figures["trial_count"] < run.options.trial_count and \
                load.get_remaining_seconds() > 1:
            leaders = [cluster.get_shards()[run.figures["trial_count"] % 5]["leader"]]
            cluster.send_signal(leaders, signal.SIGSTOP if is_silent else signal.SIGKILL)
            time.sleep(1)
            process = cluster.processes.pop(leaders[0])
            process.kill()
            process.wait()
            cluster.start_nodes(leaders)
            cluster.wait_until_healthy()
            time.sleep(1)
            run.figures["trial_count"] += 1
        run.finish_load()
    return run_failover_trials


@dataclass
class Scenario:
    run_scenario: Callable[[Run], None]
    settings: Json = field(default_factory=dict)
    needs_namespaces: bool = False


SCENARIOS = {
    "steady": Scenario(run_steady),
    "peak_after_load": Scenario(run_peak_after_load),
    "uncontended": Scenario(run_uncontended),
    "process_faults": Scenario(make_fault_loop(PROCESS_FAULTS), SMALL_CAPACITIES),
    "disk_faults": Scenario(make_fault_loop(DISK_FAULTS), SMALL_CAPACITIES),
    "total_crash": Scenario(make_fault_loop(TOTAL_FAULTS), SMALL_CAPACITIES),
    "network_faults": Scenario(make_fault_loop(NETWORK_FAULTS), SMALL_CAPACITIES, True),
    "mixed_faults": Scenario(
        make_fault_loop(PROCESS_FAULTS + DISK_FAULTS + TOTAL_FAULTS + NETWORK_FAULTS),
        SMALL_CAPACITIES, True),
    "growth": Scenario(run_growth, QUICK_LEADER_RETURN),
    "growth_under_faults": Scenario(
        make_growth_under_faults(inject_mixed_faults), SMALL_CAPACITIES, True),
    "client_interfaces": Scenario(
        make_interface_loop(PROCESS_FAULTS + TOTAL_FAULTS + NETWORK_FAULTS),
        SMALL_CAPACITIES, True),
    "gateway_failover": Scenario(run_gateway_failover, QUICK_LEADER_RETURN, True),
    "storage_churn": Scenario(
        make_interface_loop(PROCESS_FAULTS + DISK_FAULTS + TOTAL_FAULTS), STORAGE_CHURN),
    "all_faults": Scenario(
        make_interface_loop(PROCESS_FAULTS + DISK_FAULTS + TOTAL_FAULTS + NETWORK_FAULTS),
        QUICK_LEADER_RETURN, True),
    "full_disk": Scenario(run_full_disk, SMALL_CAPACITIES, True),
    "planned_restart": Scenario(run_planned_restart, QUICK_LEADER_RETURN),
    "node_replacement": Scenario(run_node_replacement, SMALL_CAPACITIES),
    "archive_faults": Scenario(run_archive_faults, QUICK_LEADER_RETURN),
    "standby_failover": Scenario(run_standby_failover, QUICK_LEADER_RETURN),
    "three_of_five": Scenario(run_three_of_five),
    "two_of_five": Scenario(run_two_of_five),
    "cpu_overload": Scenario(make_cpu_shortage(0.001, 0.04, answers_status=False)),
    "cpu_quota": Scenario(make_cpu_shortage(0.02, 0.1)),
    "saturated_loops": Scenario(run_saturated_loops),
    "uplink_overload": Scenario(make_overload(limit_uplink), needs_namespaces=True),
    "downlink_overload": Scenario(make_overload(limit_downlink), needs_namespaces=True),
    "extreme_requests": Scenario(run_extreme_requests),
    "extreme_requests_on_small_nodes": Scenario(
        run_extreme_requests_on_small_nodes, {"memory_bytes": f"{SMALL_NODE_MEBIBYTES}MiB"}),
    "hung_reads": Scenario(make_hung_disk("read", "slow_reads", "disk reads hang"), COLD_RECORDS),
    "hung_wal": Scenario(
        make_hung_disk("write", "slow_wal", "WAL writes hang"), QUICK_LEADER_RETURN),
    "unreachable_leader": Scenario(run_unreachable_leader, QUICK_LEADER_RETURN, True),
    "flapping_node": Scenario(run_flapping_node),
    "limited_links": Scenario(run_limited_links, needs_namespaces=True),
    "lossy_datagrams": Scenario(run_lossy_datagrams, DATAGRAM_CLIENTS, True),
    "blocked_datagrams": Scenario(run_blocked_datagrams, DATAGRAM_CLIENTS, True),
    "leader_crash": Scenario(run_leader_crash),
    "crash_failover": Scenario(make_failover_trials(is_silent=False), QUICK_LEADER_RETURN),
    "silent_failover": Scenario(make_failover_trials(is_silent=True), QUICK_LEADER_RETURN),
}
