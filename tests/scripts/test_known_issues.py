import os
import subprocess
import sys
from pathlib import Path

import pytest

RUNNER = Path(__file__).parents[1] / "reproductions" / "test_reproductions.py"


@pytest.mark.parametrize("statement, control_status, is_accepted", [
    ("sys.exit(1)", 0, True),
    ("sys.exit(0)", 0, False),
    ("sys.exit(2)", 0, False),
    ("signal.pause()", 0, False),
    ("sys.exit(1)", 1, False),
])
def test_known_issue_must_show_its_bug(tmp_path, statement, control_status, is_accepted):
    (tmp_path / "known_issues.toml").write_text('[issue]\nscripts = ["example"]\n')
    (tmp_path / "regressions.txt").write_text("")
    (tmp_path / "example.py").write_text(
        "import signal, sys\n"
        f"if '--control' in sys.argv: sys.exit({control_status})\n{statement}\n")
    result = subprocess.run(
        [sys.executable, "-B", "-m", "pytest", "-q", "-p", "no:cacheprovider", "-o", "markers=ci",
         "-m", "ci", RUNNER], capture_output=True, text=True,
        env={**os.environ, "REPRODUCTION_DIRECTORY": str(tmp_path),
             "REPRODUCTION_TIMEOUT_SECONDS": "1" if "pause" in statement else "300"})
    assert result.returncode == (0 if is_accepted else 1), result.stdout
