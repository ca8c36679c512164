"""max_pending_request_count counts requests that have already been answered.

Promise (include/tandemkv/client.h): "requests beyond this many unanswered ones" fail with
Overloaded.
Steps: a polled C++ client with max_pending_request_count = 8 runs 8 sessions. Each submits its next
write from the callback of the previous one, so never more than 8 are unanswered. There is no fault.
Expected: none of 800 writes fails.
Got: Overloaded, "the client has reached max_pending_request_count=8".
--control sets max_pending_request_count = 9.
"""

import subprocess

from clients_support import IS_CONTROL, compile_program
from report_support import FaultCluster, report_result

SOURCE = r"""
#include <cstdio>
#include <tandemkv/client.h>
using namespace tandemkv;

int main(int argument_count, char** arguments) {
  const std::size_t session_count = 8;
  Result<Client> client = Client::open_cluster(
      arguments[1],
      {.use_io_thread = false, .max_pending_request_count = session_count + (argument_count > 2)});
  if (!client.is_ok()) return 2;
  std::vector<Session> sessions;
  int submission_count = 0, reply_count = 0, overloaded_count = 0;
  std::function<void(std::size_t)> submit_write = [&](std::size_t index) {
    ++submission_count;
    sessions[index].submit_request(
        Request(Consistency::Causal).set_field("zone", std::to_string(index), "3,4"),
        [&, index](Reply reply) {
          ++reply_count;
          overloaded_count += reply.status.code == ErrorCode::Overloaded;
          if (submission_count < 800) submit_write(index);
        });
  };
  for (std::size_t index = 0; index < session_count; ++index)
    sessions.push_back(client->open_session());
  for (std::size_t index = 0; index < session_count; ++index) submit_write(index);
  while (reply_count < submission_count) client->poll_events(std::chrono::milliseconds(10));
  std::printf("%d of %d writes failed with Overloaded\n", overloaded_count, reply_count);
  return overloaded_count != 0;
}
"""

with FaultCluster(node_count=1, shard_count=1) as cluster:
    executable = compile_program(cluster, SOURCE)
    cluster.start_cluster()
    result = subprocess.run(
        [executable, cluster.config, *["control"] * IS_CONTROL],
        capture_output=True,
        text=True,
        timeout=60,
    )
    assert result.returncode != 2, result.stderr
    report_result(result.returncode == 0, (result.stdout + result.stderr)[:300])
