"""tandemkv_export_token drops lost_writes, request_number and interrupted_by from its RolledBack
reply.

Promise: after a loss, the session's next request fails with RolledBack and the list of lost request
numbers.
Steps: a C program makes a causal write (request 2) that a failover loses. It then calls
tandemkv_export_token (request 3) and tandemkv_flush_writes.
Expected: the export's event has the code RolledBack, lost_writes [2], request_number 3 and
interrupted_by 3.
Got: RolledBack with an empty list and both numbers 0. No later reply has the list either.
--control calls tandemkv_flush_writes instead of tandemkv_export_token.
"""

import json
import subprocess
import time

from clients_support import IS_CONTROL, WriteLoss, compile_program, read_record, start_small_cluster
from report_support import FaultCluster, report_result

SOURCE = r"""
#include <stdio.h>
#include <tandemkv/tandemkv.h>

static void print_event(TandemkvEvent* event) {
  printf("{\"code\": %d, \"request_number\": %lu, \"interrupted_by\": %lu, \"lost_writes\": [",
         event->code, event->request_number, event->interrupted_by);
  for (size_t index = 0; index < event->lost_write_count; ++index) {
    printf("%s%lu", index ? ", " : "", event->lost_writes[index]);
  }
  puts("]}");
  fflush(stdout);
  tandemkv_free_event(event);
}

int main(int argument_count, char** arguments) {
  TandemkvClient* client =
      tandemkv_open_client(arguments[1], &(TandemkvOptions){.default_timeout_ms = 20000});
  TandemkvSession* session = tandemkv_open_session(client, NULL);
  const TandemkvOperation coins = {TANDEMKV_SET, {"player:1", 8}, {"coins", 5}, {"100", 3}};
  const TandemkvOperation position = {TANDEMKV_SET, {"player:1", 8}, {"position", 8}, {"3,4", 3}};
  print_event(tandemkv_execute_request(session, &(TandemkvRequest){&coins, 1}));
  getchar();
  print_event(
      tandemkv_execute_request(session, &(TandemkvRequest){&position, 1, .is_causal = true}));
  getchar();
  print_event(argument_count > 2 ? tandemkv_flush_writes(session) : tandemkv_export_token(session));
  print_event(tandemkv_flush_writes(session));
  tandemkv_free_session(session);
  tandemkv_free_client(client);
}
"""

with FaultCluster(node_count=3, shard_count=1) as cluster:
    executable = compile_program(cluster, SOURCE, "c")
    start_small_cluster(cluster)
    loss = WriteLoss(cluster)
    program = subprocess.Popen(
        [executable, cluster.config, *["control"] * IS_CONTROL],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    cluster.child_processes.append(program)
    assert json.loads(program.stdout.readline())["code"] == 0
    time.sleep(0.3)
    loss.stop_followers()
    print(file=program.stdin, flush=True)
    assert json.loads(program.stdout.readline())["code"] == 0
    loss.replace_leader()
    assert read_record(cluster, "player:1") == {b"coins": b"100"}, "the causal write was not lost"
    print(file=program.stdin, flush=True)
    first_event, second_event = json.loads(program.stdout.readline()), json.loads(
        program.stdout.readline()
    )
    report_result(
        first_event == {"code": 3, "request_number": 3, "interrupted_by": 3, "lost_writes": [2]},
        f"first reply after the loss: {first_event}; next reply: {second_event}",
    )
