"""Destroying a sibling client inside a callback of another client aborts the process.

Promise: siblings are independent clients. ~Client "must not run in a callback of this client".
Steps: a C++ program without an I/O thread opens a client and a sibling. A reply callback of the
first client destroys the sibling, which has one unanswered request.
Expected: the program exits with 0, and the callback of the sibling's request has run exactly once.
Got: SIGABRT, "a Client was destroyed in one of its callbacks".
--control destroys the sibling after poll_events has returned.
"""

import subprocess

from clients_support import IS_CONTROL, compile_program
from report_support import FaultCluster, report_result

SOURCE = r"""
#include <cstdio>
#include <optional>
#include <tandemkv/client.h>
using namespace tandemkv;

int main(int argument_count, char** arguments) {
  const bool is_control = argument_count > 2;
  Result<Client> client = Client::open_cluster(arguments[1], {.use_io_thread = false});
  if (!client.is_ok()) return 2;
  std::optional<Client> sibling(std::move(*client->open_sibling({.use_io_thread = false})));
  Session session = client->open_session();
  Session sibling_session = sibling->open_session();
  if (!sibling_session.execute_request(Request().set_field("player:2", "coins", "1")).is_ok())
    return 2;
  bool has_reply = false;
  int sibling_callback_count = 0;
  session.submit_request(Request().get_field("player:1", "coins"), [&](Reply) {
    has_reply = true;
    sibling_session.submit_request(Request().get_field("player:2", "coins"),
                                   [&](Reply) { ++sibling_callback_count; });
    if (!is_control) sibling.reset();
  });
  while (!has_reply) client->poll_events(std::chrono::milliseconds(10));
  sibling.reset();
  const Reply reply = session.execute_request(Request().get_field("player:2", "coins"));
  std::printf("sibling_callback_count=%d is_ok=%d\n", sibling_callback_count, reply.is_ok());
  return sibling_callback_count == 1 && reply.is_ok() ? 0 : 1;
}
"""

with FaultCluster(node_count=1, shard_count=1) as cluster:
    executable = compile_program(cluster, SOURCE)
    cluster.start_cluster()
    result = subprocess.run(
        [executable, cluster.config, *["control"] * IS_CONTROL],
        capture_output=True,
        text=True,
        timeout=30,
    )
    assert result.returncode != 2, result.stderr
    report_result(
        result.returncode == 0,
        f"exit status {result.returncode}: {(result.stdout + result.stderr)[:300]}",
    )
