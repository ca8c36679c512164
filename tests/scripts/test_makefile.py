"""The Makefile's targets build what they run."""

import re
import subprocess
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).parents[2]


def test_faults_builds_every_test_library_that_its_scenarios_preload():
    library_names = {name for path in (SOURCE_DIRECTORY / "tests/faults").glob("*.py")
                     for name in re.findall(r"test_bin/lib(\w+)\.so", path.read_text())}
    commands = subprocess.check_output(["make", "--dry-run", "faults"], cwd=SOURCE_DIRECTORY,
                                       text=True)
    assert library_names
    assert library_names <= set(re.findall(r"--target (\w+)", commands))
