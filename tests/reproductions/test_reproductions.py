"""Runs each reproduction script of this directory as one test. See docs/testing.md."""

import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

import pytest
from cluster_fixtures import BIN_DIRECTORY, SOURCE_DIRECTORY, reserve_ports

SCRIPT_DIRECTORY = Path(__file__).parent
KNOWN_ISSUES = tomllib.loads((SCRIPT_DIRECTORY / "known_issues.toml").read_text())
# The fixed bugs that no other test shows. CI runs them with the known issues.
REGRESSION_SCRIPTS = [
    "append_only_import_drops_deadline",
    "cluster_create_drops_file_permissions",
    "concurrent_repeat_with_several_keys_gets_duplicate",
    "database_prefix_shortens_key_limit",
    "equal_clock_jumps_of_lone_node_expire_records",
    "gevent_callback_hangs_forked_child",
    "gevent_thread_pool_hangs_shared_client",
    "history_during_conflict_prints_disputed_value",
    "history_keeps_value_of_outvoted_replica",
    "map_change_asks_only_three_highest_nodes",
    "move_of_sole_replica_leaves_lasting_conflict",
    "node_command_waits_for_cut_off_contact",
    "reboot_of_lone_node_with_wrong_clock_expires_records",
    "removal_of_wal_segment_exits_on_full_disk",
    "repeat_with_several_keys_in_outage_gets_duplicate",
    "repeated_restore_skips_strong_only_fields",
    "returning_node_never_gets_cluster_map",
    "slow_reader_of_history_gets_undecided_error",
    "stop_on_full_wal_disk_prevents_start",
    "two_restarts_of_sole_replica_discard_history",
    "delayed_repeat_with_several_keys_gets_duplicate",
]
PORT_COUNT = 200
TIMEOUT_SECONDS = 420
BUG_STATUS = 1
SETUP_FAILURE_STATUS = 2
RELEASE_VARIABLES = ("RELEASE_DIRECTORY", "PREVIOUS_RELEASE_DIRECTORY")


class BugReproducedError(AssertionError):
    pass


def list_cases():
    scripts = {path.stem for path in SCRIPT_DIRECTORY.glob("*.py")
               if not path.stem.endswith("_support")} - {Path(__file__).stem, "versioned_load"}
    marks = dict.fromkeys(REGRESSION_SCRIPTS, pytest.mark.regression)
    assert marks.keys() <= scripts
    for issue_name, issue in KNOWN_ISSUES.items():
        for script in issue["scripts"]:
            assert script in scripts, f"known issue {issue_name} names no script: {script}"
            marks[script] = pytest.mark.xfail(reason=issue_name, raises=BugReproducedError,
                                              strict=issue.get("is_deterministic", False))
    return [pytest.param(script, marks=marks.get(script, ())) for script in sorted(scripts)]


@pytest.fixture(scope="session")
def base_port():
    return reserve_ports(PORT_COUNT)


def run_script(script, base_port):
    """Returns the exit status, or None after TIMEOUT_SECONDS. Ends the script's processes."""
    with tempfile.TemporaryDirectory(prefix="reproduction-") as data_directory:
        process = subprocess.Popen(
            [sys.executable, "-B", SCRIPT_DIRECTORY / f"{script}.py"], stdin=subprocess.DEVNULL,
            start_new_session=True,
            env={**os.environ, "PROJECT_DIRECTORY": str(SOURCE_DIRECTORY),
                 "BUILD_DIRECTORY": str(BIN_DIRECTORY.parent), "BASE_PORT": str(base_port),
                 "TMPDIR": data_directory})
        try:
            return process.wait(TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            return None
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()


@pytest.mark.parametrize("script", list_cases())
def test_reproduction(script, base_port, request):
    source = (SCRIPT_DIRECTORY / f"{script}.py").read_text()
    for variable in RELEASE_VARIABLES:
        if re.search(rf"\b{variable}\b", source) and variable not in os.environ:
            pytest.skip(f"{script} needs {variable}")
    exit_status = run_script(script, base_port)
    if exit_status == BUG_STATUS:
        raise BugReproducedError(f"{script} reproduced its bug")
    mark = request.node.get_closest_marker("xfail")
    if mark and not mark.kwargs["strict"] and exit_status in (SETUP_FAILURE_STATUS, None):
        pytest.skip(f"{script} did not reach its race: exit_status={exit_status}")
    assert exit_status == 0
