"""One write to a watched record takes gigabytes in a Go or Node server, against a limit of 64 MiB.

Promise: "All clients but C++ queue up to 4 MiB per subscription and 64 MiB per client. Beyond that,
one gap replaces the queued changes" (docs/changes.md).

Trigger: 1,500 players of one server subscribe to a shared record, and someone stores 1 MiB in it.
The Go program reads no channel at that time. The Node program has a wait pending on each
subscription, as `for await` does, and drops each notification at once. In the control, the Node
program has no wait pending, and the Go program has not yet read `subscribed`.

Cause: if a TAKE_NOTIFICATIONS call is waiting, BatchSubscription::answer_call
(src/client/c_api/batch_subscription.cc) moves the notification at once from the counted queue to
BatchOutput, which has no limit. So the client's total stays 0. Go always has such a call, and keeps
its result in a goroutine (clients/go/subscription.go).
"""

import os
import time
from pathlib import Path

from clients_support import IS_CONTROL, start_small_cluster
from language_support import Program, build_source
from report_support import Client, FaultCluster, Request, report_result

GO_SOURCE = """
package main

import (
    "context"
    "fmt"
    "os"

    tandemkv "tandemkv.example/tandemkv.git/clients/go"
)

func main() {
    ctx := context.Background()
    client, err := tandemkv.Open(ctx, os.Args[1], tandemkv.Options{})
    if err != nil {
        panic(err)
    }
    for player := 0; player < 1500; player++ {
        subscription := client.SubscribeKey(ctx, "world:go")
        if os.Args[2] == "trigger" {
            <-subscription.Notifications()
        }
    }
    fmt.Println("ready")
    fmt.Scanln()
}
"""

NODE_SOURCE = """
import { Client } from "tandemkv";

const client = await Client.open(process.argv[2]);
for (let player = 0; player < 1500; ++player) {
  const subscription = client.subscribeKey("world:node");
  await subscription.takeNotification();
  if (process.argv[3] === "trigger") {
    (async () => {
      for await (const notification of subscription);
    })();
  }
}
console.log("ready");
process.stdin.resume();
"""
MAX_GROWTH_MIB = 320  # Five times the limit, for copies and garbage.


def read_peak_mib(program):
    lines = Path(f"/proc/{program.process.pid}/status").read_text().splitlines()
    return int(next(line for line in lines if line.startswith("VmHWM")).split()[1]) // 1024


with FaultCluster(node_count=1, shard_count=1) as cluster:
    commands = {
        "go": build_source(cluster, "go", "main.go", GO_SOURCE),
        "node": build_source(cluster, "node", "world.mjs", NODE_SOURCE),
    }
    start_small_cluster(cluster)
    growth_mib = {}
    for language, command in commands.items():
        program = Program(
            cluster, [*command, cluster.config, "control" if IS_CONTROL else "trigger"]
        )
        program.expect_line("ready")
        time.sleep(1)
        initial_mib = read_peak_mib(program)
        with Client(cluster.config, default_timeout=20) as client:
            client.open_session().execute_request(
                Request().set_field(f"world:{language}", "map", os.urandom(1 << 20))
            )
        time.sleep(6)
        growth_mib[language] = read_peak_mib(program) - initial_mib
        program.process.kill()
    report_result(
        max(growth_mib.values()) <= MAX_GROWTH_MIB,
        f"growth of the peak resident memory in MiB: {growth_mib}",
    )
