"""After one slow frame, a polled client refuses thousands of writes because "the leader is behind",
which it is not.

Promise (docs/client-api.md, Errors; docs/monitoring.md, Refusals): Overloaded means that a node or
the client is at capacity, and input_queue that "the leader is behind in reading this client's
requests".
Steps: a C++ game loop with use_io_thread = false calls poll_events once per frame of 100 ms. Each
of 3,000 sessions submits a causal write when its previous one has been answered. Three frames take
400 ms longer. The cluster has no fault, and has answered all requests long before each slow frame
ends. The timeout is the default of 2 s.
Expected: no write fails.
Got: thousands fail with Overloaded (input_queue), and each failure interrupts its session.
--control has no slow frame.
"""

import subprocess

from clients_support import IS_CONTROL, compile_program
from report_support import FaultCluster, report_result

SOURCE = r"""
#include <cstdio>
#include <thread>
#include <tandemkv/client.h>
using namespace tandemkv;
using namespace std::chrono_literals;

int main(int argument_count, char** arguments) {
  constexpr int session_count = 3000;
  Result<Client> client = Client::open_cluster(arguments[1], {.use_io_thread = false});
  if (!client.is_ok()) return 2;
  const auto make_write = [](int index) {
    return Request(Consistency::Causal)
        .set_field("player:" + std::to_string(index), "position", "3,4");
  };
  std::vector<Session> sessions;
  for (int index = 0; index < session_count; ++index) {
    if (!sessions.emplace_back(client->open_session()).execute_request(make_write(index)).is_ok())
      return 2;
  }
  std::vector<bool> is_waiting(session_count);
  int reply_count = 0, overloaded_count = 0;
  std::string message;
  for (int frame = 0; frame < 60; ++frame) {
    for (int index = 0; index < session_count; ++index) {
      if (is_waiting[index]) continue;
      is_waiting[index] = true;
      sessions[index].submit_request(make_write(index), [&, index](Reply reply) {
        is_waiting[index] = false;
        ++reply_count;
        if (reply.status.code == ErrorCode::Overloaded)
          ++overloaded_count, message = reply.status.message;
      });
    }
    client->poll_events(0us);
    const bool is_slow = argument_count == 2 && (frame == 10 || frame == 25 || frame == 40);
    std::this_thread::sleep_for(is_slow ? 500ms : 100ms);
  }
  client = Status{ErrorCode::Unavailable, "closed"};
  std::printf("%d of %d writes failed with Overloaded %s\n", overloaded_count, reply_count,
              message.c_str());
  return overloaded_count != 0;
}
"""

with FaultCluster(node_count=3, shard_count=3) as cluster:
    executable = compile_program(cluster, SOURCE)
    cluster.start_cluster()
    result = subprocess.run(
        [executable, cluster.config, *["control"] * IS_CONTROL],
        capture_output=True,
        text=True,
        timeout=90,
    )
    assert result.returncode != 2, result.stderr
    report_result(result.returncode == 0, (result.stdout + result.stderr)[:300])
