"""One exception from a callback stops a polled client for ever: no later request is sent, answered
or timed out.

Promise: a callback runs exactly once, no later than the request's timeout. The documented
restrictions are that a callback must not block, call poll_events or destroy its client; throwing is
not among them.
Steps: a C++ game loop with use_io_thread = false has try/catch around each frame. One callback
calls reply.results.at(0) on a failed reply (an empty key), which throws std::out_of_range through
poll_events. Two other sessions have a write pending. The loop then submits one more write and polls
for 5 s; the timeout is 1 s.
Expected: the three other callbacks run. An immediate std::terminate is accepted too, as a clear
refusal.
Got: none of them ever runs, and nothing is sent.
--control catches the exception inside the callback.
"""

import subprocess

from clients_support import IS_CONTROL, compile_program
from report_support import FaultCluster, report_result

SOURCE = r"""
#include <cstdio>
#include <cstdlib>
#include <stdexcept>
#include <tandemkv/client.h>
using namespace tandemkv;
using namespace std::chrono_literals;

int main(int argument_count, char** arguments) {
  const bool is_control = argument_count > 2;
  std::set_terminate([] { std::puts("terminated"), std::fflush(stdout), std::_Exit(0); });
  Result<Client> client =
      Client::open_cluster(arguments[1], {.use_io_thread = false, .default_timeout = 1s});
  if (!client.is_ok()) return 2;
  Session sessions[] = {client->open_session(), client->open_session(), client->open_session()};
  if (!sessions[0].execute_request(Request().set_field("player:0", "coins", "1")).is_ok()) return 2;
  int callback_count = 0, exception_count = 0;
  const auto count_callback = [&](Reply) { ++callback_count; };
  const auto run_frames = [&](auto duration, int expected_count) {
    const auto deadline = std::chrono::steady_clock::now() + duration;
    while (callback_count < expected_count && std::chrono::steady_clock::now() < deadline) {
      try {
        client->poll_events(10ms);
      } catch (const std::exception&) {
        ++exception_count;
      }
    }
  };
  sessions[0].submit_request(Request().get_field("", "coins"), [&](Reply reply) {
    try {
      reply.results.at(0);
    } catch (const std::out_of_range&) {
      if (!is_control) throw;
    }
  });
  sessions[1].submit_request(Request().set_field("player:1", "coins", "1"), count_callback);
  sessions[2].submit_request(Request().set_field("player:2", "coins", "1"), count_callback);
  run_frames(2s, 2);
  Session new_session = client->open_session();
  new_session.submit_request(Request().set_field("player:3", "coins", "1"), count_callback);
  run_frames(5s, 3);
  std::printf("exception_count=%d callback_count=%d, expected 3\n", exception_count,
              callback_count);
  std::fflush(stdout);
  if (callback_count != 3) std::_Exit(1);  // ~Client would spin for ever.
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
    report_result(
        result.returncode == 0,
        f"exit status {result.returncode}: {(result.stdout + result.stderr)[:300]}",
    )
