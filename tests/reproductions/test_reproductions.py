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

SCRIPT_DIRECTORY = Path(os.environ.get("REPRODUCTION_DIRECTORY", Path(__file__).parent))
KNOWN_ISSUES = tomllib.loads((SCRIPT_DIRECTORY / "known_issues.toml").read_text())
REGRESSION_SCRIPTS = re.findall(r"(?m)^\w+$", (SCRIPT_DIRECTORY / "regressions.txt").read_text())
LIST_NAMES = ("scripts", "slow_scripts", "racy_scripts")
PORT_COUNT = 200
TIMEOUT_SECONDS = int(os.environ.get("REPRODUCTION_TIMEOUT_SECONDS", 420))
BUG_STATUS = 1


class BugReproducedError(AssertionError):
    pass


def list_cases():
    """A known issue's script has two cases: it shows the bug, and passes without the trigger."""
    scripts = {path.stem for path in SCRIPT_DIRECTORY.glob("*.py")
               if not path.stem.endswith("_support")} - {Path(__file__).stem, "versioned_load"}
    marks = {script: [pytest.mark.ci] for script in REGRESSION_SCRIPTS}
    controls = []
    for issue_name, issue in KNOWN_ISSUES.items():
        for list_name, issue_scripts in issue.items():
            assert list_name in LIST_NAMES, f"{issue_name}.{list_name} is none of {LIST_NAMES}"
            selection = [pytest.mark.ci] if list_name == "scripts" else []
            for script in issue_scripts:
                marks[script] = [*selection, pytest.mark.xfail(
                    reason=issue_name, raises=BugReproducedError,
                    strict=list_name != "racy_scripts")]
                controls.append(
                    pytest.param(script, ["--control"], id=f"{script}-control", marks=selection))
    assert marks.keys() <= scripts, f"missing scripts: {marks.keys() - scripts}"
    return controls + [pytest.param(script, [], id=script, marks=marks.get(script, ()))
                       for script in sorted(scripts)]


@pytest.fixture(scope="session")
def base_port():
    return reserve_ports(PORT_COUNT)


def run_script(script, arguments, base_port):
    """Returns the exit status, or raises TimeoutExpired. Ends the script's processes."""
    with tempfile.TemporaryDirectory(prefix="reproduction-") as data_directory:
        process = subprocess.Popen(
            [sys.executable, "-B", SCRIPT_DIRECTORY / f"{script}.py", *arguments],
            stdin=subprocess.DEVNULL, start_new_session=True,
            env={**os.environ, "PROJECT_DIRECTORY": str(SOURCE_DIRECTORY),
                 "BUILD_DIRECTORY": str(BIN_DIRECTORY.parent), "BASE_PORT": str(base_port),
                 "TMPDIR": data_directory})
        try:
            return process.wait(TIMEOUT_SECONDS)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()


@pytest.mark.parametrize("script, arguments", list_cases())
def test_reproduction(script, arguments, base_port, request):
    source = (SCRIPT_DIRECTORY / f"{script}.py").read_text()
    missing_variables = set(re.findall(r"\w*RELEASE_DIRECTORY", source)) - os.environ.keys()
    if missing_variables and not request.node.get_closest_marker("ci"):
        pytest.skip(f"{script} needs {missing_variables}")
    exit_status = run_script(script, arguments, base_port)
    if exit_status == BUG_STATUS:
        raise BugReproducedError(f"{script} reproduced its bug")
    assert exit_status == 0
