import os
import subprocess
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[2] / "simulator" / "check_mutations.sh"


def write_program(path, text):
    path.parent.mkdir()
    path.write_text("#!/bin/bash\n" + text)
    path.chmod(0o755)


@pytest.mark.parametrize("scenario_command, seed_failure, is_caught", [
    ("exit 1", "", True),
    ("kill -ABRT $$", "", True),
    ("exit 0", "coins sum to 7", True),
    ("exec sleep infinity", "coins sum to 7", True),
    ("exit 0", "", False),
    ("exec sleep infinity", "", False),
    ("kill -KILL $$", "", False),
    ("exit 0", "it did not finish within 120 s", False),
    ("exit 0", "the process was terminated: Killed", False),
])
def test_only_a_failure_catches_a_mutation(tmp_path, scenario_command, seed_failure, is_caught):
    write_program(tmp_path / "test_bin/simulator_test", f"""
        echo "[ RUN      ] Scenario.Example"
        [[ -z $TANDEMKV_MUTATION ]] || {scenario_command}
        echo "[       OK ] Scenario.Example (1 ms)"
    """)
    write_program(tmp_path / "bin/tandemkv-simulator", f"""
        [[ $* == *--seed-count* && -n "{seed_failure}" ]] || exit 0
        echo "seed 3 FAILED: {seed_failure}"
        exit 1
    """)
    timeout_seconds = "1" if "sleep" in scenario_command else "300"
    result = subprocess.run([SCRIPT, tmp_path, "example"], capture_output=True, text=True,
                            env={**os.environ, "TIMEOUT_SECONDS": timeout_seconds})
    assert f"{int(is_caught)} of 1 mutations were caught" in result.stdout
    assert (result.returncode == 0) == is_caught
