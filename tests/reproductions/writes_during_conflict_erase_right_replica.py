"""Writes during a conflict of replicas let the wrong leader overwrite the only right replica.

Promise (docs/rules, D4): without a majority version, a shard refuses the records that may
differ, and the operator chooses the version with `shard rebuild`.

Steps, with 3 nodes, 1 shard that node 1 leads, and little retained WAL:
1. Write a value. A preloaded library changes one byte of it in node 1's store, as a memory error
   would.
2. Give node 3 an empty directory. It gets a snapshot from node 1, and `status` reports a conflict.
3. Stop node 2, which has the only right value. Write 90 MB to other records, and start node 2.

Expected: the value stays refused, or is right.
Got: node 2 gets a snapshot from node 1. The cluster is healthy, and serves the wrong value.
--control leaves out the writes of step 3.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

from report_support import Client, Request, count_outcomes, report_result, try_request, wait_until
from storage_support import StorageCluster

VALUE = b"ORIGINAL-VALUE-0123456789"
LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>
static ssize_t change_value(void* buffer, ssize_t size) {
  for (char* match; size > 0 && (match = memmem(buffer, size, "ORIGINAL-VALUE", 14));) *match = 'X';
  return size;
}
ssize_t recv(int descriptor, void* buffer, size_t size, int flags) {
  return change_value(
      buffer, ((__typeof__(recv)*)dlsym(RTLD_NEXT, "recv"))(descriptor, buffer, size, flags));
}
ssize_t read(int descriptor, void* buffer, size_t size) {
  return change_value(buffer,
                      ((__typeof__(read)*)dlsym(RTLD_NEXT, "read"))(descriptor, buffer, size));
}
"""

with StorageCluster(3, 1, retained_wal_bytes="16MiB", retained_log_bytes="16MiB") as cluster:
    library_path = cluster.directory / "change_value.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-o", library_path, "-", "-ldl"],
                   input=LIBRARY_SOURCE, text=True, check=True)
    cluster.extra_environments[1] = {"LD_PRELOAD": str(library_path)}
    cluster.start_cluster()

    def transfer_leadership(node_id):
        cluster.require_command("shard", "transfer", 0, node_id)
        assert wait_until(lambda: cluster.get_leader_count(node_id) == 1, 20)

    def has_conflict():
        return "replicas differ" in cluster.get_status()["shards"][0]["problem"]

    def read_value():
        return try_request(client, Request(timeout=2).get_field("player", "item"))

    transfer_leadership(2)
    client = Client(cluster.config)
    client.open_session().execute_request(Request().set_field("player", "item", VALUE))
    time.sleep(1)
    transfer_leadership(1)
    cluster.stop_nodes(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_nodes(3)
    assert wait_until(has_conflict, 30)
    assert not isinstance(read_value(), bytes)
    cluster.stop_nodes(2, signal_number=signal.SIGTERM)
    if "--control" not in sys.argv:
        print(count_outcomes(
            try_request(client, Request(timeout=1).set_field("other", "save", os.urandom(10**6)))
            for _ in range(90)))
    cluster.run_command("scan", "absent")  # Starts a checkpoint.
    time.sleep(3)
    cluster.start_nodes(2)
    wait_until(lambda: isinstance(read_value(), bytes), 25)
    time.sleep(2)
    value = read_value()
    print(cluster.run_command("status").stdout)
    report_result(value == VALUE or not isinstance(value, bytes), f"the read returns {value!r}")
