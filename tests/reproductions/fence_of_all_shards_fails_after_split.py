"""A program that fences all shards gets InvalidArgument after the first split.

Promises: clients continue through a split and fence_shards succeeds.
Trigger: `shard split 0`. A C++ client then passes every number below get_shard_count to
fence_shards, which is the only way that the interface offers to name all shards.
Expected: Ok.
Cause: after a split, the count includes the id of the metadata shard
(src/client/runtime/client.cc:251), which fence_shards refuses (line 220). No function tells which
number that is.
--control leaves out the split.
"""

import subprocess

from clients_support import IS_CONTROL, compile_program
from report_support import FaultCluster, report_result

SOURCE = r"""
#include <cstdio>
#include <numeric>
#include <tandemkv/client.h>
using namespace tandemkv;

int main(int, char** arguments) {
  Result<Client> client = Client::open_cluster(arguments[1], {.is_fenceable = true});
  if (!client.is_ok()) return 2;
  Session session = client->open_session();
  for (int index = 0; index < 50; ++index) {
    if (!session.execute_request(Request().get_record(std::to_string(index))).is_ok()) return 2;
  }
  std::vector<std::uint32_t> shards(client->get_shard_count());
  std::iota(shards.begin(), shards.end(), 0);
  const Status status = client->fence_shards(shards, std::chrono::seconds(5));
  std::printf("fence of %zu shards: %s", shards.size(),
              status.is_ok() ? "ok" : status.message.c_str());
  return status.is_ok() ? 0 : 1;
}
"""

with FaultCluster(node_count=3, shard_count=3) as cluster:
    executable = compile_program(cluster, SOURCE)
    cluster.start_cluster()
    if not IS_CONTROL:
        cluster.require_command("shard", "split", 0)
    result = subprocess.run([executable, cluster.config], capture_output=True, text=True,
                            timeout=60)
    assert result.returncode in (0, 1), result.stdout + result.stderr
report_result(result.returncode == 0, result.stdout)
