"""A request that is built in an atexit handler or a static destructor uses a destroyed thread_local
buffer.

Promise: a successful write stores the value that was passed, and a valid call does not crash.
Steps: a C program and a C++ program each set a field in main, and again while the process exits
(the C program in an atexit handler, the C++ program in the destructor of a static object), with
values of several sizes.
Expected: each program exits with 0. A write that returned OK has stored exactly its value; an error
is accepted too.
Got: a value with corrupt bytes is stored with OK, or the process crashes.
--control makes the second write before main returns.
"""

import subprocess

from clients_support import IS_CONTROL, compile_program, read_record
from report_support import FaultCluster, report_result

C_SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tandemkv/tandemkv.h>

static TandemkvClient* client;
static TandemkvSession* session;
static const char* key;
static size_t value_bytes;

static int write_save(char fill_byte) {
  char* value = malloc(value_bytes);
  memset(value, fill_byte, value_bytes);
  const TandemkvOperation operation = {
      TANDEMKV_SET, {key, strlen(key)}, {"save", 4}, {value, value_bytes}};
  TandemkvEvent* reply = tandemkv_execute_request(session, &(TandemkvRequest){&operation, 1});
  const int code = reply->code;
  tandemkv_free_event(reply);
  free(value);
  return code;
}

static void save_and_close(void) {
  printf("code=%d\n", write_save('b'));
  fflush(stdout);
  tandemkv_free_session(session);
  tandemkv_free_client(client);
}

int main(int argument_count, char** arguments) {
  client = tandemkv_open_client(arguments[1], NULL);
  session = tandemkv_open_session(client, NULL);
  key = arguments[2];
  value_bytes = (size_t)atol(arguments[3]);
  if (write_save('a') != TANDEMKV_OK) return 2;
  if (argument_count > 4)
    save_and_close();
  else
    atexit(save_and_close);
  return 0;
}
"""

CPP_SOURCE = r"""
#include <cstdio>
#include <optional>
#include <string>
#include <tandemkv/client.h>
using namespace tandemkv;

struct GameServer {
  Client client;
  Session session;
  std::string key;
  std::size_t value_bytes;

  GameServer(char** arguments)
      : client(std::move(*Client::open_cluster(arguments[1]))),
        session(client.open_session()),
        key(arguments[2]),
        value_bytes(std::stoul(arguments[3])) {}
  ~GameServer() {
    std::printf("code=%d\n", write_save('b'));
    std::fflush(stdout);
  }
  int write_save(char fill_byte) {
    const std::string value(value_bytes, fill_byte);
    return static_cast<int>(
        session.execute_request(Request().set_field(key, "save", value)).status.code);
  }
};

int main(int argument_count, char** arguments) {
  static std::optional<GameServer> server(std::in_place, arguments);
  if (server->write_save('a') != 0) return 2;
  if (argument_count > 4) server.reset();
  return 0;
}
"""

with FaultCluster(node_count=1, shard_count=1) as cluster:
    cluster.start_cluster()
    failures, run_count = [], 0
    for language, source in (("c", C_SOURCE), ("c++", CPP_SOURCE)):
        executable = compile_program(cluster, source, language)
        for value_bytes in (10, 50, 64, 100, 200, 1000, 5000, 100_000, 1_000_000):
            key = f"player:{language}:{value_bytes}"
            result = subprocess.run(
                [executable, cluster.config, key, str(value_bytes), *["control"] * IS_CONTROL],
                capture_output=True,
                text=True,
                errors="replace",
                timeout=30,
            )
            assert result.returncode != 2, f"the write in main failed: {result.stderr}"
            run_count += 1
            expected_record = {
                b"save": (b"b" if "code=0\n" in result.stdout else b"a") * value_bytes
            }
            record = read_record(cluster, key)
            if result.returncode != 0:
                failures.append(f"{language}, {value_bytes} bytes: exit status {result.returncode}")
            elif record != expected_record:
                failures.append(
                    f"{language}, {value_bytes} bytes: {result.stdout.strip()}, stored"
                    f" {str(record)[:100]}"
                )
    print(*failures, sep="\n")
    report_result(
        not failures, f"{len(failures)} of {run_count} programs crashed or stored a corrupt value"
    )
