"""Injects faults into real node processes under load, and checks what the clients saw."""

import argparse
import shlex
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

from cluster import ScenarioError
from network import enter_private_namespaces
from run import Options, Run
from scenarios import SCENARIOS


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 tests/faults", description=__doc__)
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO",
                        help=f"default: all of {', '.join(SCENARIOS)}")
    parser.add_argument("--bin-directory", type=Path, default=Path("build/bin"))
    parser.add_argument("--release-bin-directory", type=Path,
                        default=Path("build/releases/a6db2276/build/bin"),
                        help="the previous release, which creates the clusters that grow")
    parser.add_argument("--seed", type=int, default=1, help="selects the faults and the traffic")
    parser.add_argument("--duration", type=float, default=30, help="seconds of load per scenario")
    parser.add_argument("--trials", type=int, default=20,
                        help="failovers per failover scenario, and restores of an archive")
    parser.add_argument("--rate", type=int, default=5000, help="operations per second")
    parser.add_argument("--sessions", type=int, default=2000)
    parser.add_argument("--peak-rate", type=int, default=0,
                        help="operations per second of the main job, which runs beside the "
                        "recorded load and is audited")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                        type=tomllib.loads, help="overrides a cluster setting, in TOML")
    parser.add_argument("--keep", action="store_true", help="keep the files of passed scenarios")
    arguments = parser.parse_args()
    for name in arguments.scenarios:
        if name not in SCENARIOS:
            parser.error(f"scenario {name!r} is not one of {', '.join(SCENARIOS)}")
    return arguments


def run_scenario(name: str, options: Options, keeps_files: bool) -> bool:
    """Returns True if the scenario passed."""
    scenario = SCENARIOS[name]
    run = Run(name, options, scenario.needs_namespaces, scenario.settings)
    has_passed = False
    try:
        scenario.run_scenario(run)
        has_passed = True
        print("PASSED", name, *(f"{key}={value}" for key, value in run.figures.items()), flush=True)
    except (ScenarioError, subprocess.TimeoutExpired) as error:
        print(f"FAILED {name}: {error}\n  files: {run.cluster.directory}\n"
              f"  command: {shlex.join(sys.orig_argv)}", flush=True)
    finally:
        run.close_run(keeps_files or not has_passed)
    return has_passed


def run_suite() -> int:
    arguments = parse_arguments()
    names = list(dict.fromkeys(arguments.scenarios or SCENARIOS))
    if any(SCENARIOS[name].needs_namespaces for name in names):
        enter_private_namespaces()
    options = Options(arguments.bin_directory.resolve(),
                      Path(tempfile.mkdtemp(prefix="tandemkv-faults-")), arguments.seed,
                      arguments.duration, arguments.trials, arguments.rate, arguments.sessions,
                      arguments.peak_rate,
                      {key: value for table in arguments.set for key, value in table.items()},
                      arguments.release_bin_directory.resolve())
    results = [run_scenario(name, options, arguments.keep) for name in names]
    if any(options.output_directory.iterdir()):
        print(f"Files are in {options.output_directory}")
    else:
        options.output_directory.rmdir()
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(run_suite())
