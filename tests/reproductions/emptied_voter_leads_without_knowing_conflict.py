"""A voter that gets an empty disk during a conflict leads without it, and serves a wrong value.

Promise (docs/rules, D4): without a majority version, a shard refuses the records that may
differ, and the operator chooses the version with `shard rebuild`.

Steps, with 4 nodes, 1 shard on nodes 1 to 3, and a short repair_delay:
1. Write a value. A preloaded library changes one byte of it on node 1, as a memory error would.
2. Give node 3 an empty directory. It gets a snapshot from node 1, and `status` reports a conflict.
3. Give node 3 an empty directory again. Let it lead as soon as it can.
4. Stop node 2, which has the only right value, for longer than repair_delay. Start it.

Expected: the value stays refused, or is right.
Got: node 3 serves the wrong value, and the repair removes node 2.
--control waits for a scrub before node 3 leads.
"""

import shutil
import signal
import subprocess
import sys
import time

from report_support import Client, Request, report_result, try_request, wait_until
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

with StorageCluster(4, 1, 3, repair_delay="5s") as cluster:
    library_path = cluster.directory / "change_value.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-o", library_path, "-", "-ldl"],
                   input=LIBRARY_SOURCE, text=True, check=True)
    cluster.extra_environments[1] = {"LD_PRELOAD": str(library_path)}
    cluster.start_cluster()
    assert cluster.get_status()["shards"][0]["voters"] == [1, 2, 3]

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
    cluster.write_accounts(1000)
    time.sleep(1)
    transfer_leadership(1)
    cluster.stop_nodes(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_nodes(3)
    assert wait_until(has_conflict, 30)
    assert not isinstance(read_value(), bytes)
    cluster.stop_nodes(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_nodes(3)
    time.sleep(20 if "--control" in sys.argv else 2)
    transfer_leadership(3)
    cluster.stop_nodes(2, signal_number=signal.SIGTERM)
    time.sleep(15)
    cluster.start_nodes(2)
    time.sleep(8)
    value = read_value()
    print(cluster.run_command("status").stdout)
    report_result(value == VALUE or not isinstance(value, bytes), f"the read returns {value!r}")
