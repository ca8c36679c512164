"""A transient read error at start counts as corruption, and the node discards its intact WAL.

Promise: after a failed read in recovery the node exits with 1, a store that is set aside is kept.
Steps: three nodes. Write coins=100 strongly, and cut the power. At the next start, reads of table
files give EIO on nodes 1 and 2, as from network storage that is not yet ready. No byte is damaged.
Restart without the fault. If the shard does not serve, also move `store.corrupt-1` back.
Expected: a read returns 100, if necessary after `shard vouch`.
Got: both stores are set aside and both WALs are recycled. The shard never serves again, also with
the stores moved back. --catalog makes the reads of the catalogs fail instead. --control makes the
reads of the WAL fail, for which the node exits.
"""

import shutil
import subprocess
import sys
import time

from report_support import report_result
from review_support import IS_CONTROL, ReviewCluster

SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int should_fail(int descriptor) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 &&
         strstr(path, getenv("FAILING_PATH_PART")) != NULL;
}
ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (should_fail(descriptor)) return errno = EIO, -1;
  return ((__typeof__(pread)*)dlsym(RTLD_NEXT, "pread"))(descriptor, buffer, size, offset);
}
ssize_t pread64(int descriptor, void* buffer, size_t size, off64_t offset) {
  return pread(descriptor, buffer, size, offset);
}
size_t fread(void* buffer, size_t size, size_t count, FILE* file) {
  if (should_fail(fileno(file))) return file->_flags |= _IO_ERR_SEEN, errno = EIO, 0;
  return ((__typeof__(fread)*)dlsym(RTLD_NEXT, "fread"))(buffer, size, count, file);
}
"""
FAILING_PATH_PART = (
    "/wal/" if IS_CONTROL else "/store/catalog" if "--catalog" in sys.argv else "/store/0"
)

with ReviewCluster(3, 3) as cluster:
    shim_path = cluster.directory / "read_error_shim.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-o", shim_path, "-", "-ldl"],
        input=SHIM_SOURCE,
        text=True,
        check=True,
    )
    cluster.start_cluster()
    cluster.write_accounts(100)
    cluster.write_coins(100)
    cluster.cut_power()
    for node_id in (1, 2):
        cluster.command_prefixes[node_id] = [
            "env",
            f"LD_PRELOAD={shim_path}",
            f"FAILING_PATH_PART={FAILING_PATH_PART}",
        ]
    cluster.start_nodes(1, 2, 3)
    time.sleep(4)
    print(
        "exit status of the start with EIO:", [cluster.nodes[node_id].poll() for node_id in (1, 2)]
    )
    print(*(line for line in cluster.read_log(1).splitlines() if "error" in line.lower()), sep="\n")
    cluster.cut_power()
    cluster.command_prefixes.clear()
    cluster.start_nodes(1, 2, 3)
    is_served = cluster.wait_for_coins(b"100")
    if not is_served:
        cluster.cut_power()
        for node_id in (1, 2):
            directory = cluster.get_data_directory(node_id)
            if (directory / "store.corrupt-1").exists():
                shutil.rmtree(directory / "store")
                (directory / "store.corrupt-1").rename(directory / "store")
        cluster.start_nodes(1, 2, 3)
        print("served with the stores moved back:", cluster.wait_for_coins(b"100"))
    report_result(is_served, cluster.describe_first_shard())
