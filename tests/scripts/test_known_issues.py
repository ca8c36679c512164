import os
import subprocess
import sys
from pathlib import Path

import pytest

RUNNER = Path(__file__).parents[1] / "reproductions" / "test_reproductions.py"


def run_known_issue(directory, list_name, statement, control_status, *options):
    (directory / "known_issues.toml").write_text(f'[issue]\n{list_name} = ["example"]\n')
    (directory / "regressions.txt").write_text("")
    (directory / "example.py").write_text(
        "import signal, sys\n"
        f"if '--control' in sys.argv: sys.exit({control_status})\n{statement}\n")
    return subprocess.run(
        [sys.executable, "-B", "-m", "pytest", "-q", "-p", "no:cacheprovider", "-o", "markers=ci",
         *options, RUNNER], capture_output=True, text=True,
        env={**os.environ, "REPRODUCTION_DIRECTORY": str(directory),
             "REPRODUCTION_TIMEOUT_SECONDS": "1" if "pause" in statement else "300"})


@pytest.mark.parametrize("statement, control_status, is_accepted", [
    ("sys.exit(1)", 0, True),
    ("sys.exit(0)", 0, False),
    ("sys.exit(2)", 0, False),
    ("signal.pause()", 0, False),
    ("sys.exit(1)", 1, False),
])
def test_known_issue_must_show_its_bug(tmp_path, statement, control_status, is_accepted):
    result = run_known_issue(tmp_path, "scripts", statement, control_status, "-m", "ci")
    assert result.returncode == (0 if is_accepted else 1), result.stdout


@pytest.mark.parametrize("list_name, exit_status, is_accepted", [
    ("slow_scripts", 0, False),
    ("racy_scripts", 0, True),
    ("racy_scripts", 1, True),
    ("racy_scripts", 2, False),
])
def test_only_racy_script_may_pass(tmp_path, list_name, exit_status, is_accepted):
    result = run_known_issue(tmp_path, list_name, f"sys.exit({exit_status})", 0)
    assert result.returncode == (0 if is_accepted else 1), result.stdout


@pytest.mark.parametrize("list_name", ["slow_scripts", "racy_scripts"])
def test_ci_omits_slow_and_racy_scripts(tmp_path, list_name):
    result = run_known_issue(tmp_path, list_name, "sys.exit(2)", 2, "-m", "ci")
    assert result.returncode == pytest.ExitCode.NO_TESTS_COLLECTED, result.stdout
