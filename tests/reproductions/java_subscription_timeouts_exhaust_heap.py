"""A Java server that waits for quiet subscriptions with orTimeout or cancel runs out of memory.

Promise: docs/clients.md ends a wait with "the future's cancel or orTimeout", and
Subscription.takeNotifications says that "a cancellation or timeout loses none".

Trigger: the login takeover of docs/recipes.md. Each player's server subscribes to the login record,
which does not change, and waits for a notification with a timeout, as examples/login_takeover.py
does. Here 1,000 players wait 20 ms at a time, in a heap of 256 MiB. The control ends each wait with
get(timeout) instead of orTimeout.

Cause: each takeNotifications adds a dependent to the same PendingCall.arrival
(PendingCall.convertEvent in clients/java/src/tandemkv/PendingCall.java). It holds the future and
its TimeoutException with a stack trace, and nothing removes it before the next notification.
"""

import subprocess

from clients_support import IS_CONTROL, start_small_cluster
from language_support import build_source
from report_support import FaultCluster, report_result

JAVA_SOURCE = """
import java.util.*;
import java.util.concurrent.*;
import tandemkv.*;

class Takeover {
  static long measureHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  public static void main(String[] arguments) throws Exception {
    try (Client client = Client.open(arguments[0]).join()) {
      List<Subscription> subscriptions = new ArrayList<>();
      for (int player = 0; player < 1000; ++player) {
        subscriptions.add(client.subscribeKey("{player:" + player + "}:login"));
        subscriptions.get(player).takeNotifications().join();
      }
      long initialBytes = measureHeapBytes();
      for (int round = 1; round <= 600; ++round) {
        if (arguments[1].equals("trigger")) {
          CompletableFuture.allOf(subscriptions.stream()
              .map(subscription ->
                  subscription.takeNotifications().orTimeout(20, TimeUnit.MILLISECONDS))
              .toArray(CompletableFuture[]::new)).exceptionally(timeout -> null).join();
        } else {
          for (Subscription subscription : subscriptions) {
            try {
              subscription.takeNotifications().get(1, TimeUnit.NANOSECONDS);
            } catch (TimeoutException timeout) {
              // The player is still logged in.
            }
          }
        }
        if (round % 100 == 0) {
          System.out.println(round * 1000 + " waits: heap grew by "
              + (measureHeapBytes() - initialBytes) / 1024 + " KiB");
        }
      }
    }
  }
}
"""

with FaultCluster(node_count=1, shard_count=1) as cluster:
    java, *arguments = build_source(cluster, "java", "Takeover.java", JAVA_SOURCE)
    start_small_cluster(cluster)
    result = subprocess.run(
        [
            java,
            "-Xmx256m",
            "-XX:+ExitOnOutOfMemoryError",
            *arguments,
            cluster.config,
            "control" if IS_CONTROL else "trigger",
        ],
        capture_output=True,
        text=True,
        timeout=80,
    )
    print(result.stdout, end="")
    has_run_out = "OutOfMemoryError" in result.stdout + result.stderr
    assert has_run_out or result.returncode == 0, result.stderr
    growth_kib = int(
        [line for line in result.stdout.splitlines() if "grew" in line][-1].split()[-2]
    )
    report_result(
        not has_run_out and growth_kib < 32768,
        f"out_of_memory={has_run_out} last_heap_growth_kib={growth_kib}",
    )
