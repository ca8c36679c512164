"""The heap that a node has had since its start moves to huge pages when its data grows."""

import pathlib
import re
import subprocess
import time

import pytest
from cluster_fixtures import BIN_DIRECTORY, run_cluster

WORKLOAD_PATH = pathlib.Path(__file__).parents[2] / "bench/workloads/peak.toml"


def list_anonymous_mappings(process_id):
    """Returns the resident KiB, the address range and the flags of each."""
    pattern = r"(?ms)^(\w+)-(\w+) rw-p 0+ 00:00 0 *$.*?^Rss: +(\d+).*?^VmFlags:(.*?)$"
    return [(int(resident_kib), range(int(start, 16), int(end, 16)), flags.split())
            for start, end, resident_kib, flags in re.findall(
                pattern, pathlib.Path(f"/proc/{process_id}/smaps").read_text())]


@pytest.mark.skipif(not pathlib.Path("/sys/kernel/mm/transparent_hugepage").exists(),
                    reason="the kernel has no transparent huge pages")
def test_first_heap_segment_gets_huge_pages():
    with run_cluster("--nodes", "1", "--set", "settings.memory_bytes=4GiB") as cluster:
        process_id = int((cluster.directory / "node-1/pid").read_text())
        assert not any("hg" in flags for _, _, flags in list_anonymous_mappings(process_id))
        first_ranges = [addresses for _, addresses, _ in list_anonymous_mappings(process_id)]

        subprocess.run([BIN_DIRECTORY / "tandemkv-bench", "--config", cluster.config_path,
                        "--workload", WORKLOAD_PATH, "--sessions=20000", "--stages=load",
                        "--run-id=huge"], check=True, capture_output=True, timeout=120)

        deadline = time.monotonic() + 60
        while not any("hg" in flags and addresses.start in first_range
                      for _, addresses, flags in list_anonymous_mappings(process_id)
                      for first_range in first_ranges):
            assert time.monotonic() < deadline, "no mapping of the start has MADV_HUGEPAGE"
            time.sleep(0.05)
