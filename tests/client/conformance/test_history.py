import json
import subprocess
import sys
from pathlib import Path

import pytest
from cluster_fixtures import BIN_DIRECTORY


@pytest.mark.skipif(subprocess.run(["unshare", "--map-root-user", "true"]).returncode != 0,
                    reason="user namespaces are unavailable")
def test_history_passes_through_crashes_and_partitions(tmp_path):
    # It is a program of its own, since it enters private network namespaces.
    program = Path(__file__).with_name("record_history.py")
    summary = json.loads(
        subprocess.check_output([sys.executable, "-B", program, BIN_DIRECTORY, tmp_path]))
    print(summary)
    assert summary["check"]["exact_observation_count"] > 0
    assert summary["check"]["unanswered_request_count"] == 0
    assert summary["check"]["interrupted_request_count"] > 0
    assert summary["check"]["lost_write_count"] > 0
    assert summary["clients"]
    for counts in summary["clients"].values():
        assert counts["ok"] > 0 and counts["cancelled"] > 0
