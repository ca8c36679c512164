"""After the loss of an unfinished renewal, an erasure succeeds and keeps the value.

Promise: docs/erasure.md (`archive renew` and a pruning remove deleted values from the archive).
Trigger: part 1 takes its base for a renewal while part 2 is down, and the store loses that renewal.
Cause: renew_bases takes the used numbers from the last manifest, which does not name that base yet.
The next renewal has the same number, so the base from before the deletion counts as new.
--control keeps the renewal.
"""

from known_support import IS_CONTROL
from report_support import report_result
from standby_support import Scenario, kill_process, require_condition

KEYS = [f"player:{number}" for number in range(8)]

with Scenario() as scenario:
    cluster = scenario.create_cluster("primary", 1, 2)
    url = scenario.create_archive()
    directory = scenario.directory / "archive"

    def start_archiver(number):
        return cluster.start_process("archiver", "archive", "run", url, f"--part={number}/2")

    def count_objects(pattern):
        return len(list(directory.glob(pattern)))

    def wait_for_segments():
        pattern = "segments/0-1-of-2/*/*"
        expected_count = count_objects(pattern) + 3
        require_condition(lambda: count_objects(pattern) >= expected_count, "segments of part 1")

    archivers = [start_archiver(number) for number in (1, 2)]
    scenario.wait_for_new_cut(url)
    kill_process(archivers[1])
    renewal = scenario.start_process("renewal", "archive", "renew", url)
    require_condition(lambda: count_objects("bases/0/*/index") == 2, "a new base of part 1")
    wait_for_segments()
    kill_process(renewal)
    if not IS_CONTROL:
        max(directory.glob("renewals/*/*")).unlink()
    for key in KEYS:
        cluster.require_command("set", key, "mail", "secret")
        cluster.require_command("delete-record", key)
    wait_for_segments()
    renewal = scenario.start_process("second-renewal", "archive", "renew", url)
    require_condition(lambda: count_objects("renewals/*/*") == 1 + IS_CONTROL, "the renewal")
    start_archiver(2)
    assert renewal.wait(60) == 0
    scenario.require_command("archive", "prune", url, "--retention=0s")
    names = [str(path.relative_to(directory)) for path in directory.glob("segments/*/*/*")
             if b"secret" in path.read_bytes()]
    report_result(not names, f"objects with the value: {names}")
