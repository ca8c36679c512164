"""With TLS, a global Client aborts the process at exit if it opens a connection, and the loss
report is never made.

Promise: closing a client waits for its causal writes, and warns of lost or unconfirmed ones.
Steps: a C++ program keeps its Client in a global std::optional, on a cluster with credentials. Case
"failover": its last causal write is acknowledged, the leader is killed, and main returns. Case "no
fault": the destructor of a global object executes a request, built in main, on a node not yet
connected.
Expected: exit status 0, with a warning about the causal write in the first case, and a stored value
in the second.
Got: SIGABRT, "cannot allocate a TLS session". OpenSSL's own atexit handler has run before the
destructor.
--control destroys the same objects before main returns.
"""

import subprocess

from clients_support import IS_CONTROL, WriteLoss, compile_program, read_record, start_small_cluster
from report_support import BINARY, FaultCluster, report_result

SOURCE = r"""
#include <cstdio>
#include <optional>
#include <tandemkv/client.h>
using namespace tandemkv;

struct GameServer {
  std::optional<Client> client;
  std::optional<Request> last_request;

  void shut_down() {
    if (client && last_request) client->open_session().execute_request(std::move(*last_request));
    client.reset();
  }
  ~GameServer() { shut_down(); }
} server;

int main(int argument_count, char** arguments) {
  Result<Client> client = Client::open_cluster(arguments[1]);
  if (!client.is_ok()) return 2;
  server.client.emplace(std::move(*client));
  if (std::string_view(arguments[2]) == "failover") {
    Session session = server.client->open_session();
    for (const char* step : {"ready", "written"}) {
      if (!session.execute_request(Request(Consistency::Causal).set_field("player:1", "step", step))
               .is_ok())
        return 2;
      if (step[0] == 'r' && !session.flush_writes().is_ok()) return 2;
      std::puts(step);
      std::fflush(stdout);
      std::getchar();
    }
  } else {
    server.last_request = Request().set_field("server:1", "state", "stopped");
  }
  if (argument_count > 3) server.shut_down();
}
"""


def start_program(cluster, executable, case):
    program = subprocess.Popen(
        [executable, cluster.config, case, *["control"] * IS_CONTROL],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    cluster.child_processes.append(program)
    return program


with FaultCluster(
    node_count=3, shard_count=1, top_level_keys='credentials_directory = "credentials"'
) as cluster:
    subprocess.run(
        [BINARY, "credentials", "create", "--output-directory", cluster.directory / "credentials"],
        check=True,
        capture_output=True,
    )
    executable = compile_program(cluster, SOURCE)
    start_small_cluster(cluster)

    program = start_program(cluster, executable, "no fault")
    _, error_output = program.communicate(timeout=30)
    is_stored = program.returncode == 0 and read_record(cluster, "server:1") == {
        b"state": b"stopped"
    }
    print(f"no fault: exit status {program.returncode}, standard error {error_output!r}")

    loss = WriteLoss(cluster)
    program = start_program(cluster, executable, "failover")
    assert program.stdout.readline() == "ready\n"
    loss.stop_followers()
    print(file=program.stdin, flush=True)
    assert program.stdout.readline() == "written\n"
    cluster.stop_nodes(*cluster.founder_ids)
    cluster.start_nodes(*loss.follower_ids)
    _, error_output = program.communicate("\n", timeout=30)
    is_reported = program.returncode == 0 and "causal write" in error_output
    print(f"failover: exit status {program.returncode}, standard error {error_output!r}")
    report_result(is_stored and is_reported, f"is_stored={is_stored} is_reported={is_reported}")
