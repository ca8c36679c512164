"""Faults of a node that keeps sending heartbeats, or resumes them again and again."""

import contextlib
import json
import os
import signal
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import NODE_IDS, Json, require_condition, wait_until
from load import Load
from run import PEAK_WORKLOAD, Run

NODE_ID = 1
MANY_CLIENTS = ("client_count=1000", "groups.players.rate=10000",
                "groups.players.session_count=100000")
LAG_WORKLOAD = Path(__file__).parents[2] / "bench/workloads/limited_links.toml"


def get_node_status(run: Run) -> Json:
    status: Json = json.loads(run.cluster.run_command("status", "--json").stdout)["nodes"][0]
    return status


def fetch_page(run: Run, path: str, node_id: int = NODE_ID) -> tuple[int, str]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{run.cluster.get_metrics_address(node_id)}{path}") as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def read_metrics(run: Run, name: str) -> list[float]:
    """Returns the value of each node."""
    pages = (fetch_page(run, "/metrics", node_id)[1] for node_id in NODE_IDS)
    return [float(page.split(f"\ntandemkv_{name} ")[1].split()[0]) for page in pages]


def require_report(run: Run, fitness: str, text: str, is_faulty: bool = True) -> None:
    """Requires the cause in status, /health, the metric and the log."""
    status = run.cluster.run_command("status", "--check")
    health_code, health_text = fetch_page(run, "/health")
    for output in (status.stdout, health_text, run.cluster.get_path(NODE_ID, "log").read_text()):
        require_condition(text in output, f"{text!r} is missing in: {output[-2000:]}")
    require_condition(not is_faulty or (status.returncode != 0 and health_code == 503),
                      f"status exited with {status.returncode}, and health_code={health_code}")
    metric = f'tandemkv_unfit_to_lead{{reason="{fitness}"}} 1'
    require_condition(metric in fetch_page(run, "/metrics")[1], f"{metric} is missing")


def await_handover(run: Run) -> None:
    start_time = time.monotonic()
    wait_until(lambda: "avoids leaderships" in run.cluster.get_path(NODE_ID, "log").read_text()
               and "\ntandemkv_leaders 0\n" in fetch_page(run, "/metrics")[1],
               f"node {NODE_ID} handed over its leaderships", timeout_seconds=20)
    run.figures["handover_ms"] = round((time.monotonic() - start_time) * 1000)


def count_leaderships(run: Run) -> int:
    status = json.loads(run.cluster.get_output("status", "--json"))
    return sum(shard["leader"] == NODE_ID
               for shard in [*status["shards"], status["metadata_shard"]])


@contextlib.contextmanager
def count_needless_elections(run: Run) -> Iterator[None]:
    """Each leadership of the node needs one election to move."""
    expected_term_sum = run.cluster.sum_terms() + count_leaderships(run)
    yield
    run.figures["needless_election_count"] = run.cluster.sum_terms() - expected_term_sum


def finish_after_return(run: Run) -> None:
    wait_until(lambda: get_node_status(run)["leader_count"] > 0, "the leaderships returned")
    lost_count = run.finish_load()["lost_causal_write_count"]
    require_condition(lost_count == 0, f"the handover lost {lost_count} causal writes")


def make_hung_disk(operation: str, fitness: str, text: str) -> Callable[[Run], None]:
    """operation is "read" or "write"."""
    def run_hung_disk(run: Run) -> None:
        stall_path = run.cluster.get_path(NODE_ID, "stall")
        run.cluster.environments[NODE_ID] = [
            f"LD_PRELOAD={run.cluster.bin_directory.parent}/test_bin/libdisk_stall.so",
            "ASAN_OPTIONS=verify_asan_link_order=0",
            f"TANDEMKV_{operation.upper()}_STALL_PATH={stall_path}"]
        run.start_cluster()
        run.start_load(assignments=("groups.players.session_count=20000",))
        with count_needless_elections(run):
            stall_path.touch()
            await_handover(run)
            require_report(run, fitness, text)
        stall_path.unlink()
        finish_after_return(run)
    return run_hung_disk


def run_unreachable_leader(run: Run) -> None:
    run.start_cluster()
    run.start_load()
    with count_needless_elections(run):
        run.get_routed_network().drop_client_packets(NODE_ID)
        await_handover(run)
        require_report(run, "unreachable", "clients cannot reach it")
    run.get_routed_network().heal_links()
    finish_after_return(run)


def run_flapping_node(run: Run) -> None:
    pause_count = 3
    run.start_cluster()
    run.start_load(9 * pause_count)
    with count_needless_elections(run):
        for _ in range(pause_count):
            run.cluster.pause_nodes([NODE_ID])
            time.sleep(2)
            run.cluster.send_signal([NODE_ID], signal.SIGCONT)
            time.sleep(7)
            status = get_node_status(run)
            require_condition(status["leader_count"] == 0, f"the node leads again: {status}")
            require_report(run, "unstable", "must be stable for", is_faulty=False)
    run.finish_load()


def make_cpu_shortage(run_seconds: float, period_seconds: float,
                      answers_status: bool = True) -> Callable[[Run], None]:
    """The node runs for run_seconds in every period_seconds, as under a CPU quota."""
    def run_cpu_shortage(run: Run) -> None:
        run.start_cluster()
        load = run.start_load(assignments=MANY_CLIENTS)
        process = run.cluster.processes[NODE_ID]

        def limit_cpu() -> None:
            while load.get_remaining_seconds() > 0:
                process.send_signal(signal.SIGSTOP)
                time.sleep(period_seconds - run_seconds)
                process.send_signal(signal.SIGCONT)
                time.sleep(run_seconds)

        with count_needless_elections(run), ThreadPoolExecutor() as executor:
            executor.submit(limit_cpu)
            await_handover(run)
            if answers_status:
                require_report(run, "short_of_cpu", "waits for a CPU")
        require_condition(run.figures["needless_election_count"] == 0, str(run.figures))
        finish_after_return(run)
    return run_cpu_shortage


def run_saturated_loops(run: Run) -> None:
    """All nodes share one core, and get far more requests than it can serve."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cores)})
    try:
        run.start_cluster()
    finally:
        os.sched_setaffinity(0, cores)
    run.load = Load(run.cluster, PEAK_WORKLOAD, run.options.duration_seconds, [
        "--rate=250000", "--set=groups.players.session_count=100000", "--history-shards=0",
        "--threads=4"])
    run.load.wait_for_phase()
    first_term_sum = run.cluster.sum_terms()
    wait_until(lambda: min(read_metrics(run, "loop_busy_ratio")) >= 0.95 and
               run.cluster.get_output("status").count("event loop is saturated") == len(NODE_IDS),
               "the metrics and status named the saturated loops", run.options.duration_seconds)
    lost_count = run.finish_load()["lost_causal_write_count"]
    run.figures["election_count"] = run.cluster.sum_terms() - first_term_sum
    require_condition(run.figures["election_count"] == lost_count == 0, str(run.figures))


def run_limited_links(run: Run) -> None:
    run.start_cluster()
    leader_id = run.cluster.get_shards()[0]["leader"]

    def count_elections() -> float:
        """Shard 0 is hot, so its leader may transfer its other shards, but not that one."""
        return float(run.cluster.sum_terms() + run.cluster.get_shards()[0]["term"] -
                     sum(read_metrics(run, "leadership_transfers_total")))

    load = run.start_load(20, LAG_WORKLOAD)
    first_election_count = count_elections()
    load.wait_for_phase("limited")
    with run.get_routed_network().limit_uplink(leader_id, 4000, destinations=NODE_IDS):
        load.wait_for_phase("recovery")
    report = run.finish_load()
    run.figures["pending_entry_count"] = report["peak_max_node_pending_entry_count"]
    run.figures["election_count"] = count_elections() - first_election_count
    run.figures["failed_causal_count"] = sum(
        groups[name]["causal"]["failed_count"]
        for groups in report["phases"].values() for name in ("readers", "writers"))
    require_condition(run.figures["pending_entry_count"] > 100_000 and
                      run.figures["election_count"] == run.figures["failed_causal_count"] == 0,
                      str(run.figures))
