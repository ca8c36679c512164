"""A client without siblings does not wait for its causal writes at the close, if a Session of a
former sibling exists.

Promise: closing a client waits up to 2 s for its causal writes, unless it has siblings.
Steps: a polled C++ client opens a sibling and destroys it, but keeps one of the sibling's Session
objects. The client makes a causal write on a healthy cluster and is destroyed.
Expected: the close confirms the write, without a warning.
Got: it returns at once with "closed with 1 causal writes that may not be committed".
--control destroys that Session first.
"""

import subprocess

from clients_support import IS_CONTROL, compile_program
from report_support import FaultCluster, report_result

SOURCE = r"""
#include <optional>
#include <tandemkv/client.h>
using namespace tandemkv;

int main(int argument_count, char** arguments) {
  std::optional<Client> client(
      std::move(*Client::open_cluster(arguments[1], {.use_io_thread = false})));
  std::optional<Client> sibling(std::move(*client->open_sibling({.use_io_thread = false})));
  std::optional<Session> sibling_session = sibling->open_session();
  sibling.reset();
  if (argument_count > 2) sibling_session.reset();
  Session session = client->open_session();
  if (!session
           .execute_request(Request(Consistency::Causal).set_field("player:1", "position", "3,4"))
           .is_ok())
    return 2;
  client.reset();
}
"""

with FaultCluster(node_count=3, shard_count=3) as cluster:
    executable = compile_program(cluster, SOURCE)
    cluster.start_cluster()
    results = [
        subprocess.run(
            [executable, cluster.config, *["control"] * IS_CONTROL],
            capture_output=True,
            text=True,
            timeout=30,
            check=True,
        )
        for _ in range(10)
    ]
    warnings = [result.stderr for result in results if result.stderr]
    report_result(
        not warnings, f"{len(warnings)} of {len(results)} runs did not wait: {warnings[:1]}"
    )
