#!/usr/bin/env python3
"""Runs clang-tidy on each file whose input has changed since it last passed on this machine.

The input is the preprocessed text with its comments and macros, the compiler's options, .clang-tidy
and clang-tidy's version. A pass leaves an empty file, named by that hash, in the cache directory.
"""

import argparse
import hashlib
import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def compute_input_hash(entry: dict[str, str], configuration: bytes) -> str:
    options = re.sub(r"^\S+| -o \S+", "", entry["command"])
    text = subprocess.run(f"clang++ {options} -E -C -dD", shell=True, cwd=entry["directory"],
                          capture_output=True, check=False).stdout
    # Other checkouts of the same commit get the same hash.
    checked_input = (configuration + options.encode() + text).replace(bytes(Path.cwd()), b"")
    return hashlib.sha256(checked_input).hexdigest()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--cache-directory", type=Path,
                        default=Path.home() / ".cache/tandemkv/tidy")
    arguments = parser.parse_args()
    arguments.cache_directory.mkdir(parents=True, exist_ok=True)
    configuration = (Path(".clang-tidy").read_bytes() +
                     subprocess.check_output(["clang-tidy", "--version"]))
    # Some files are compiled into several targets. One check of each is enough.
    database_path = arguments.build_directory / "compile_commands.json"
    entries = {entry["file"]: entry for entry in json.loads(database_path.read_text())}
    database_path.write_text(json.dumps(list(entries.values())))

    def check_file(path: Path) -> str:
        entry = entries.get(str(path.resolve()))
        # For a file of no target, clang-tidy guesses the options, so its result is not stored.
        pass_path = None
        if entry:
            pass_path = arguments.cache_directory / compute_input_hash(entry, configuration)
            if pass_path.exists():
                return "unchanged"
        result = subprocess.run(["clang-tidy", "--quiet", "-p", arguments.build_directory, path],
                                capture_output=True, text=True, check=False)
        if result.returncode != 0:
            print(result.stdout + result.stderr, flush=True)
            return "failed"
        if pass_path:
            pass_path.touch()
        return "passed"

    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(check_file, arguments.files))
    print("clang-tidy:", *(f"{name}={results.count(name)}"
                           for name in ("passed", "failed", "unchanged")))
    return int("failed" in results)


if __name__ == "__main__":
    sys.exit(main())
