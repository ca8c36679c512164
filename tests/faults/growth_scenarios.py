"""A cluster that the previous release has created grows from 16 to 64 shards under load."""

import concurrent.futures
import json
import signal
import threading
import time
from collections.abc import Callable

from cluster import NODE_IDS, Cluster, require_condition, wait_until
from load import Load
from run import PEAK_WORKLOAD, Run

FINAL_SHARD_COUNT = 64
SPLIT_ARGUMENTS = ("shard", "split", f"--to={FINAL_SHARD_COUNT}", "--timeout=30")
# Every final shard has some of them, so a backup without one of the shards lacks these.
IMPORTED_KEYS = [f"growth:{index}" for index in range(600)]


def create_with_previous_release(run: Run) -> None:
    cluster = run.cluster
    program = run.options.release_bin_directory / "tandemkv"
    require_condition(program.exists(), f"{program} is missing; run `make previous-release`")
    cluster.program = program
    run.start_cluster()
    records_path = cluster.directory / "records.jsonl"
    records_path.write_text("".join(
        json.dumps({"key": key, "fields": {"name": key}}) + "\n" for key in IMPORTED_KEYS))
    cluster.get_output("import", str(records_path))
    cluster.program = cluster.bin_directory / "tandemkv"


def upgrade_nodes(cluster: Cluster) -> None:
    for node_id in NODE_IDS:
        cluster.stop_nodes([node_id], signal.SIGTERM)
        cluster.start_nodes([node_id])
        cluster.wait_until_healthy()
    wait_until(lambda: not json.loads(cluster.get_output("status", "--json"))["outdated_nodes"],
               "the cluster version rose")


def require_growth(run: Run, load: Load) -> None:
    shard_count = len(run.cluster.get_shards())
    require_condition(shard_count == FINAL_SHARD_COUNT and load.get_remaining_seconds() > 0,
                      f"the load ended before the growth, at shard_count={shard_count}; raise "
                      "--duration")


def run_growth(run: Run) -> None:
    """The previous release also stores the main job's records."""
    create_with_previous_release(run)
    load = run.load = Load(run.cluster, PEAK_WORKLOAD, max(run.options.duration_seconds, 60), [
        f"--seed={run.options.seed}", f"--rate={run.options.peak_rate or run.options.rate}",
        "--history-shards=0", *([] if run.options.peak_rate else [
            f"--set=groups.players.session_count={10 * run.options.session_count}"])])
    load.wait_for_phase()
    upgrade_nodes(run.cluster)
    start_time = time.monotonic()
    run.cluster.get_output(*SPLIT_ARGUMENTS)
    run.figures["growth_seconds"] = round(time.monotonic() - start_time, 1)
    require_growth(run, load)
    report = run.finish_load()
    require_condition(report["failed_operation_count"] == report["lost_causal_write_count"] == 0,
                      f"{run.figures} errors={report['errors']}")


def repeat_backups(cluster: Cluster, stop_event: threading.Event) -> int:
    """Returns the number of backups. One may fail, but one that succeeds must be whole."""
    path = cluster.directory / "backup"
    backup_count = 0
    while not stop_event.wait(0.5):
        if cluster.run_command("backup", str(path)).returncode == 0:
            keys = [record["key"] for record in cluster.export_backup(path)]
            require_condition(
                sorted(key for key in keys if key.startswith("growth:")) == sorted(IMPORTED_KEYS),
                f"{path} lacks or repeats a record")
            backup_count += 1
        path.unlink(missing_ok=True)
    return backup_count


def make_growth_under_faults(repeat_faults: Callable[[Run, Load], None]) -> Callable[[Run], None]:
    def run_growth_under_faults(run: Run) -> None:
        cluster = run.cluster
        create_with_previous_release(run)
        upgrade_nodes(cluster)
        load = run.start_load(max(run.options.duration_seconds, 180))
        stop_event = threading.Event()

        def grow_cluster() -> None:
            while not stop_event.wait(0.1) and cluster.run_command(
                    *SPLIT_ARGUMENTS, timeout_seconds=None).returncode != 0:
                cluster.log_event("the split command has failed")
            require_growth(run, load)

        with concurrent.futures.ThreadPoolExecutor() as executor:
            growth = executor.submit(grow_cluster)
            backups = executor.submit(repeat_backups, cluster, stop_event)
            try:
                repeat_faults(run, load)
            finally:
                stop_event.set()
            growth.result()
            run.figures["backup_count"] = backups.result()
        require_condition(run.figures["backup_count"] > 0, "no backup has succeeded")
        run.finish_load()
    return run_growth_under_faults
