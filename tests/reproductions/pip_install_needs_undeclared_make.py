"""All three documented `pip` commands fail on a Debian 12 that has only the documented packages.

Promise: docs/client-api.md, Python: run `scripts/install-packages build` first, and then "any one
of these works offline". That group installs cmake and ninja-build with --no-install-recommends, and
none of its packages depends on `make`. The build backend uses CMake's default generator, "Unix
Makefiles".

Steps: unless the group `build` lists `make`, hide make and gmake from PATH. Run `pip wheel
./clients/python`. A compiler launcher records the first compilation and ends the build, which would
take minutes.

Expected: the compilation of the library starts.
Got: "CMake was unable to find a build program corresponding to Unix Makefiles".
--control leaves make on PATH.
"""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

from report_support import PROJECT_DIRECTORY, report_result

build_packages = re.search(
    r'\[build\]="([^"]*)"', (PROJECT_DIRECTORY / "scripts/install-packages").read_text()
)[1]
has_make = "--control" in sys.argv or bool(
    {"make", "build-essential"} & set(build_packages.split())
)

with tempfile.TemporaryDirectory() as directory_name:
    directory = Path(directory_name)
    (directory / "bin").mkdir()
    for program in Path("/usr/bin").iterdir():
        if has_make or program.name not in ("make", "gmake"):
            (directory / "bin" / program.name).symlink_to(program)
    launcher = directory / "launcher"
    launcher.write_text(
        f'#!/bin/sh\ncase "$*" in *{PROJECT_DIRECTORY}/src/*) touch {directory}/started; exit 1;;'
        ' esac\nexec "$@"\n'
    )
    launcher.chmod(0o755)
    environment = {
        "PATH": str(directory / "bin"),
        "TMPDIR": directory_name,
        "PYTHONDONTWRITEBYTECODE": "1",
        "CMAKE_CXX_COMPILER_LAUNCHER": str(launcher),
        "HOME": directory_name,
    }
    subprocess.run([sys.executable, "-m", "venv", directory / "venv"], check=True, timeout=60)
    result = subprocess.run(
        [
            directory / "venv/bin/pip",
            "wheel",
            "--no-index",
            "./clients/python",
            "--wheel-dir",
            directory / "dist",
        ],
        cwd=PROJECT_DIRECTORY,
        env=environment,
        capture_output=True,
        text=True,
        timeout=150,
    )
    report_result(
        (directory / "started").exists(),
        re.findall(r"CMake Error.*", result.stdout + result.stderr)[:1],
    )
