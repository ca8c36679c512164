"""Runs the steps of scale_run.py on one machine, and checks how its report attributes failures."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

from cluster_fixtures import reserve_ports

SCRIPT_DIRECTORY = Path(__file__).resolve().parents[2] / "bench" / "scripts"
sys.path.append(str(SCRIPT_DIRECTORY))

import scale_report  # noqa: E402
import scale_run  # noqa: E402


def test_steps_give_an_audited_report(tmp_path):
    (tmp_path / "machines").write_text(
        "127.0.0.1 server\n127.0.0.1 observer\n127.0.0.1 generator\n127.0.0.1 generator\n")
    base_port = reserve_ports(106) + 1

    def make_command(step, index, *arguments):
        return [sys.executable, "-B", SCRIPT_DIRECTORY / "scale_run.py", step, f"--index={index}",
                f"--bin-directory={os.environ['TANDEMKV_BIN_DIRECTORY']}",
                f"--machines={tmp_path / 'machines'}", f"--base-port={base_port}",
                f"--data-directory={tmp_path / 'data' / str(index)}",
                f"--output-directory={tmp_path / 'output' / str(index)}", "--nodes-per-server=5",
                "--shards=2", "--accounts-per-shard=5500", '--setting=memory_bytes="512MiB"',
                "--workload=scale_limits", "--phase=quarter=0", "--phase=half=0", "--phase=peak=3",
                "--warmup-seconds=0", "--rate-factor=0.1", "--set=client_count=4",
                "--set=player.fields.save=100", "--set=player.fields.quests=100",
                "--set=records.presence.count=100", "--history-shard=1", *arguments]

    server = subprocess.Popen(make_command("serve", 0), start_new_session=True)
    try:
        cluster_id = subprocess.check_output(make_command("create", 0), text=True).strip()
        subprocess.run(make_command("load", 0, f"--cluster-id={cluster_id}"), check=True)
        clients = [subprocess.Popen(make_command("run", index, f"--cluster-id={cluster_id}"))
                   for index in (1, 2, 3)]
        assert [client.wait() for client in clients] == [0, 0, 0]
    finally:
        os.killpg(server.pid, signal.SIGKILL)
        server.wait()
    report = subprocess.check_output(
        [sys.executable, "-B", SCRIPT_DIRECTORY / "scale_report.py", tmp_path / "output"],
        text=True)
    assert "audit_scope: full\nviolation_count: 0\n" in report
    assert "| audited | 2 |" in report


def test_counts_failures_by_second_shard_and_kind_of_message(tmp_path):
    path = tmp_path / "failures.jsonl"
    path.write_text("".join(
        json.dumps({"scheduled_seconds": seconds, "shard": shard, "code": "unavailable",
                    "message": f"node {node} is down"}) + "\n"
        for seconds, shard, node in ((1.1, 3, 7), (1.9, 3, 12), (1.5, None, 7))))
    assert scale_run.count_failures(path) == {
        "messages": ["unavailable: node N is down"], "counts": [[1, 3, 0, 2], [1, None, 0, 1]]}


def test_separates_a_slow_generator_from_a_failed_shard():
    generators = [SimpleNamespace(name=name) for name in "abcd"]
    of_shard = [scale_report.Failures(5, generator, 9, "", 10) for generator in generators]
    of_generator = [scale_report.Failures(5, generators[0], shard, "", 5) for shard in range(4)]
    later = [scale_report.Failures(60, generators[1], 9, "", 1)]
    failures = of_generator + later + of_shard
    assert scale_report.take_largest_episode(failures) == (False, of_shard)
    assert scale_report.take_largest_episode(failures) == (True, of_generator)
    assert failures == later


def test_keeps_only_the_first_successful_flush_after_a_request():
    def make_request(number, status="ok", **members):
        return [{"type": "invoke", "request": number} | members,
                {"type": "complete", "request": number, "status": status}]

    events = [*make_request(1), *make_request(2, operations=[{}]), *make_request(3),
              *make_request(4), *make_request(5, "rolled_back"), *make_request(6)]
    kept_events = scale_run.omit_redundant_flushes(events)
    assert [event["request"] for event in kept_events] == [2, 2, 3, 3, 5, 5, 6, 6]
