"""A game loop that polls once per frame cannot load 200 accounts over UDP.

Promises: datagrams have the semantics of TCP, and docs/client-api.md: "a program may poll once per
frame. Each such call sends everything".
Trigger: no fault, loopback, default settings. A C++ client without an I/O thread polls 20 times per
second. In one frame, 200 sessions each read an account of 30 KB. Later they each save it.
Expected: no request fails.
Cause: a stream has at most 32 to 64 packets in flight (src/net/datagram/congestion_control.h:21),
and only poll_events acknowledges or sends the next ones. The node also takes the pause between two
frames for a loss (record_timeout), which halves the window. The stream is then too slow to count
as busy (src/net/stream_mover.cc:9), so it does not move to TCP in time.
--control sets datagram_clients = false.
"""

import subprocess

from clients_support import IS_CONTROL, compile_program
from report_support import FaultCluster, report_result

PLAYER_COUNT, FRAME_RATE = 200, 20
SOURCE = r"""
#include <cstdio>
#include <cstdlib>
#include <thread>
#include <vector>
#include <tandemkv/client.h>
using namespace tandemkv;
using namespace std::chrono_literals;
using std::chrono::steady_clock;

int main(int, char** arguments) {
  const int player_count = std::atoi(arguments[2]);
  const auto frame_duration = 1000000us / std::atoi(arguments[3]);
  int failure_count = 0;
  for (const bool is_save : {false, true}) {
    Result<Client> client = Client::open_cluster(arguments[1], {.use_io_thread = false});
    if (!client.is_ok()) return 2;
    std::vector<Session> sessions;
    for (int index = 0; index < player_count; ++index) sessions.push_back(client->open_session());
    const auto run_burst = [&](const char* name, const auto& make_request) {
      int reply_count = 0, error_count = 0;
      std::string message;
      const auto start_time = steady_clock::now();
      for (int index = 0; index < player_count; ++index) {
        sessions[index].submit_request(
            make_request("player:" + std::to_string(index)), [&](Reply reply) {
              ++reply_count;
              if (!reply.is_ok() && error_count++ == 0) message = reply.status.message;
            });
      }
      for (auto time = start_time; reply_count < player_count; time += frame_duration) {
        std::this_thread::sleep_until(time);
        client->poll_events(0us);
      }
      std::printf("%s: %d of %d failed, %ld ms %s\n", name, error_count, player_count,
                  static_cast<long>((steady_clock::now() - start_time) / 1ms), message.c_str());
      return error_count;
    };
    if (run_burst("small reads", [](auto key) { return Request().get_size(key, "save"); }) > 0) {
      return 2;
    }
    failure_count +=
        is_save ? run_burst("saves", [](auto key) {
                    return Request().set_field(key, "save", std::string(30000, 'x'));
                  })
                : run_burst("loads", [](auto key) { return Request().get_record(key); });
  }
  std::printf("%d of %d requests failed\n", failure_count, 2 * player_count);
  return failure_count > 0;
}
"""

with FaultCluster(node_count=3, shard_count=3, memory_bytes=None,
                  datagram_clients=False if IS_CONTROL else None) as cluster:
    executable = compile_program(cluster, SOURCE)
    cluster.start_cluster()
    cluster.write_accounts(PLAYER_COUNT)
    result = subprocess.run([executable, cluster.config, str(PLAYER_COUNT), str(FRAME_RATE)],
                            capture_output=True, text=True, timeout=60)
    assert result.returncode in (0, 1), result.stdout + result.stderr
    print(result.stdout, end="")
report_result(result.returncode == 0, result.stdout.splitlines()[-1])
