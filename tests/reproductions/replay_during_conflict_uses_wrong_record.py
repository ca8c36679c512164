"""A failover replays a write on a record that a scrub has found to differ.

Promise (docs/rules, D4): without a majority version, a leader refuses the records that may
differ. docs/guarantees.md: a leader answers from silently changed data only until a scrub finds it.

Steps, with 3 nodes and 1 shard:
1. Write a balance. A preloaded library changes one digit of it in node 1's receive buffer, as a
   memory error would.
2. Give node 3 an empty directory. It gets a snapshot from node 1, and `status` reports a conflict.
3. Let node 2 lead. It refuses an increment of the balance. Pause it, and send another increment.

Expected: the increment is refused, or its result is right.
Got: it returns the wrong balance plus 1, and writes that to all replicas, which ends the conflict.
--control leaves out the pause.
"""

import shutil
import signal
import subprocess
import sys
import time

from report_support import Client, Request, TandemKVError, report_result, try_request, wait_until
from storage_support import StorageCluster

BALANCE = 1_000_000_000_123_456
LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>
static ssize_t change_value(void* buffer, ssize_t size) {
  for (char* match; size > 0 && (match = memmem(buffer, size, "1000000000123", 13));) *match = '9';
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

with StorageCluster(3, 1) as cluster:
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
        return try_request(client, Request(timeout=2).get_field("player", "coins"))

    transfer_leadership(2)
    client = Client(cluster.config)
    client.open_session().execute_request(Request().set_field("player", "coins", BALANCE))
    time.sleep(1)
    transfer_leadership(1)
    cluster.stop_nodes(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_nodes(3)
    assert wait_until(has_conflict, 30)
    assert not isinstance(read_value(), bytes)
    transfer_leadership(2)
    session = client.open_session()

    def increment_balance():
        try:
            request = Request(timeout=10).increment_field("player", "coins", 1)
            return session.execute_request(request).results[0].value
        except TandemKVError as error:
            return error

    assert isinstance(increment_balance(), TandemKVError)
    time.sleep(2)
    if "--control" not in sys.argv:
        cluster.nodes[2].send_signal(signal.SIGSTOP)
    reply = increment_balance()
    cluster.nodes[2].send_signal(signal.SIGCONT)
    wait_until(lambda: not isinstance(read_value(), TandemKVError), 25)
    value = read_value()
    print(cluster.run_command("status").stdout)
    report_result(
        all(isinstance(item, TandemKVError) or int(item) - BALANCE in (0, 1)
            for item in (reply, value)),
        f"the increment of {BALANCE} returns {reply!r}, and a later read {value!r}")
