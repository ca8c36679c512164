"""A burst of requests that fills a slow uplink at once deposes the node's leaders.

Promise (docs/guarantees.md): an overload causes no election, and so loses no causal write.
Steps: the scenario uplink_overload of tests/faults, except that the 1,000 clients are paused for
5 s just as the uplink becomes slow. They then send their backlog at once.
Expected: no election.
Got: the uplink's queue grows by seconds before one heartbeat can show it, so the peers take the
node for dead.
--control pauses the clients 2 s later, after heartbeats have shown the congestion.
"""

import signal
import sys
import tempfile
import time
from pathlib import Path

from report_support import BUILD_DIRECTORY, PROJECT_DIRECTORY

sys.path.append(str(PROJECT_DIRECTORY / "tests/faults"))
from cluster import ScenarioError  # noqa: E402
from network import enter_private_namespaces  # noqa: E402
from run import Options, Run  # noqa: E402
from scenarios import make_overload  # noqa: E402


def limit_uplink_with_pause(run, load):
    with run.get_routed_network().limit_uplink(1, kilobits_per_second=4000):
        time.sleep(2 if "--control" in sys.argv else 0.05)
        load.process.send_signal(signal.SIGSTOP)
        time.sleep(5)
        load.process.send_signal(signal.SIGCONT)
        time.sleep(max(0, load.get_remaining_seconds()))


enter_private_namespaces()
with tempfile.TemporaryDirectory() as output_directory:
    options = Options(BUILD_DIRECTORY / "bin", Path(output_directory), seed=1, duration_seconds=12,
                      trial_count=1, rate=5000, session_count=2000, peak_rate=0, settings={},
                      release_bin_directory=BUILD_DIRECTORY / "bin")
    run = Run("burst", options, True, {})
    try:
        make_overload(limit_uplink_with_pause)(run)
        print("PASS", run.figures)
    except ScenarioError as error:
        print("FAIL", error)
        sys.exit(1 if "election_count" in str(error) else 2)
    finally:
        run.close_run(False)
