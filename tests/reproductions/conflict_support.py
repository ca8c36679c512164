"""Additions to storage_support.py for tests of replicas that silently differ."""

import subprocess
import time

from report_support import Client, Request, try_request, wait_until
from storage_support import StorageCluster

BALANCE = 1_000_000_000_123_456
LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>
static ssize_t change_value(void* buffer, ssize_t size) {
  static int is_changed;
  char* match = size > 0 && !is_changed ? memmem(buffer, size, "1000000000123", 13) : NULL;
  if (match) *match = '9', is_changed = 1;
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


class ConflictCluster(StorageCluster):
    """One node changes a digit of the first BALANCE that it receives, as a memory error would."""

    def start_cluster(self, faulty_node_id=1):
        library_path = self.directory / "change_value.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-o", library_path, "-", "-ldl"],
                       input=LIBRARY_SOURCE, text=True, check=True)
        self.extra_environments[faulty_node_id] = {"LD_PRELOAD": str(library_path)}
        super().start_cluster()
        del self.extra_environments[faulty_node_id]

    def transfer_leadership(self, node_id):
        self.require_command("shard", "transfer", 0, node_id)
        assert wait_until(lambda: self.get_leader_count(node_id) == 1, 20)

    def has_conflict(self):
        return "replicas differ" in self.get_status()["shards"][0]["problem"]

    def write_balance(self):
        """Node 2 leads, so only the replica of node 1 gets the wrong value."""
        self.transfer_leadership(2)
        with Client(self.config) as client:
            session = client.open_session()
            # A causal write has no witness record, so node 1 receives the value only once.
            session.execute_request(Request("causal").set_field("player", "coins", BALANCE))
            session.execute_request(Request().set_field("player", "name", "first"))
            assert int(self.read_balance()) == BALANCE
        time.sleep(0.5)

    def read_balance(self):
        """Returns the value or the TandemKVError of a strong read."""
        with Client(self.config) as client:
            return try_request(client, Request(timeout=2).get_field("player", "coins"))
