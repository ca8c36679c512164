"""After a split, every backup and key scan fails, since one read skips the other half's records.

Promise: scans continue after a split, and the backups of docs/backup.md.
Trigger: a shard has 300 MB of adjacent records of one tag (or one large collection), on a disk that
takes 0.5 ms per read. `shard split --to 2` halves it.
Cause: both halves share their files, and a filtered scan of the store returns only once it has a
full chunk of its own cells (read_pairs in src/store/tables/store_reads.cc). The time for skipping
the other half counts against fixed limits: 5 s per chunk of a backup
(src/node/admin/snapshot_service.cc), and the request's timeout for a page of keys
(src/shard/request/key_scanner.cc). Each retry starts at the same key.

Expected: `tandemkv backup` does not fail within its first 15 s, and a key scan lists every key.
--control leaves out the split. --uniform uses no tag and splits to 16 shards, which fails the scan.
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

from report_support import (Client, FaultCluster, Request, TandemKVError, count_outcomes,
                            report_result, try_request, wait_until)

RECORD_COUNT, VALUE_BYTES, READ_DELAY_US = 10_000, 30_000, 500
IS_UNIFORM = "--uniform" in sys.argv
KEY_PREFIX = "player:" if IS_UNIFORM else "{guild:1}:"
keys = [f"{KEY_PREFIX}{index}" for index in range(RECORD_COUNT)]


def scan_all_keys(client):
    """Returns the number of keys, or the error of the third failed attempt at one page."""
    session, cursor, key_count, failure_count = client.open_session(), b"", 0, 0
    while True:
        try:
            result = session.execute_request(Request(timeout=4).scan_keys("", cursor)).results[0]
        except TandemKVError as error:
            if (failure_count := failure_count + 1) == 3:
                return error
            continue
        key_count, cursor, failure_count = key_count + len(result.elements), result.value, 0
        if not cursor:
            return key_count


with FaultCluster(1, 1, is_on_tmpfs=True, history_bytes=0) as cluster:
    def write_record(key):
        return try_request(client, Request().set_field(key, "save", os.urandom(VALUE_BYTES)))

    cluster.start_cluster()
    client = Client(cluster.config)
    with ThreadPoolExecutor(8) as pool:
        outcomes = count_outcomes(pool.map(write_record, keys))
    assert outcomes == {"ok": RECORD_COUNT}, outcomes
    if "--control" not in sys.argv:
        print(cluster.require_command("shard", "split", "--to", 16 if IS_UNIFORM else 2)[-90:])
    cluster.require_health()
    cluster.set_faults(1, read_delay_us=READ_DELAY_US)
    backup = cluster.spawn_process("backup", "backup", cluster.directory / "backup")
    wait_until(lambda: backup.poll() is not None, 15)
    backup_status = backup.poll()  # None: it is still reading, at the pace that the node allows.
    backup.kill()
    print(cluster.read_log("backup").strip()[-300:])
    scan_result = scan_all_keys(client)
    print(cluster.run_command("status").stdout)
    report_result(backup_status in (None, 0) and scan_result == RECORD_COUNT,
                  f"backup_status={backup_status}, and the key scan returns {scan_result!r}")
