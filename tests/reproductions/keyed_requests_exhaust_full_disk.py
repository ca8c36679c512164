"""A full disk refuses additions, and reads, deletions and expiry work and free space.

A full disk admits every request whose only addition is its idempotency record. That record holds
the results, up to 4 MiB for 24 hours, so such requests use up the last free space and the reserve
file.

Steps, with 1 node on a disk of 128 MiB:
1. Store saves of 100 KB until `disk_full`.
2. Send 400 requests that each have an idempotency key, delete a small field and read a save. They
may be refused.
3. Delete half of the saves with plain requests.

Expected: the deletions succeed, and additions resume. --control sends step 2 without keys.
"""

import os
import sys

from report_support import (
    Client,
    Request,
    TandemKVError,
    enter_network_namespace,
    report_result,
    try_request,
    wait_until,
)
from storage_support import StorageCluster

enter_network_namespace()

with StorageCluster(1, 2) as cluster:
    cluster.mount_data_directories(128)
    cluster.start_cluster()
    client = Client(cluster.config)

    def is_applied(request):
        return not isinstance(try_request(client, request), TandemKVError)

    record_count = 0
    while wait_until(
        lambda: is_applied(
            Request().set_field(f"player:{record_count}", "save", os.urandom(100000))
        ),
        6,
    ):
        record_count += 1
    applied_count = 0
    for index in range(400):
        request = (
            Request(timeout=2)
            .delete_field(f"player:{index}", "lock")
            .get_field(f"player:{index}", "save")
        )
        if not wait_until(
            lambda: is_applied(
                request
                if "--control" in sys.argv
                else request.set_idempotency_key(f"logout:{index}")
            ),
            6,
        ):
            break
        applied_count += 1
    deleted_count = 0
    while deleted_count < record_count // 2 and wait_until(
        lambda: is_applied(Request(timeout=2).delete_record(f"player:{2 * deleted_count}")), 20
    ):
        deleted_count += 1
    is_writable = wait_until(
        lambda: is_applied(Request(timeout=2).set_field("probe", "coins", 1)), 30
    )
    print(cluster.run_command("status").stdout)
    print(
        "a strong read:", str(try_request(client, Request(timeout=2).get_size("player:1", "save")))
    )
    report_result(
        deleted_count == record_count // 2 and is_writable,
        (
            f"after {applied_count} requests on the full disk: {deleted_count} of"
            f" {record_count // 2} deletions succeeded, is_writable={is_writable}"
        ),
    )
