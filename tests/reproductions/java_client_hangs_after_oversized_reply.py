"""After one reply that does not fit the heap, a Java client never answers again, but still writes.

Promise: every request gets its reply no later than its timeout.

Trigger: a JVM with 96 MiB reads the saved games of 16 players, of 7 MiB each, in one request. The
heap is free again at once. Another session then makes a purchase with the default timeout of 2 s.
The control reads 2 saved games.

Cause: Connection.receiveEvents (clients/java/src/tandemkv/Connection.java) has no handler, so the
OutOfMemoryError in Decoder ends the daemon thread that completes all futures, and the JVM runs on.
The library still sends every request, and queues the replies without a limit. An error for the
calls, or the end of the process, counts as right behavior.
"""

import os
import subprocess

from clients_support import IS_CONTROL, read_record, start_small_cluster
from language_support import build_source
from report_support import Client, FaultCluster, Request, report_result

JAVA_SOURCE = """
import java.util.concurrent.*;
import tandemkv.*;

class Saves {
  static String getOutcome(CompletableFuture<Reply> future, int timeoutSeconds) throws Exception {
    try {
      future.get(timeoutSeconds, TimeUnit.SECONDS);
      return "ok";
    } catch (ExecutionException exception) {
      return "error";
    } catch (TimeoutException exception) {
      return "unanswered";
    }
  }

  public static void main(String[] arguments) throws Exception {
    Client client = Client.open(arguments[0]).join();
    Request read = new Request(Consistency.CAUSAL).setTimeout(java.time.Duration.ofSeconds(8));
    for (int player = 0; player < Integer.parseInt(arguments[1]); ++player) {
      read.getField("player:" + player, "save");
    }
    System.out.println("read=" + getOutcome(client.openSession().execute(read), 10));
    Request purchase = new Request().setField("player:ada", "item:7", "axe");
    System.out.println("purchase=" + getOutcome(client.openSession().execute(purchase), 10));
  }
}
"""

with FaultCluster(node_count=1, shard_count=16, memory_bytes="2GiB") as cluster:
    java, *arguments = build_source(cluster, "java", "Saves.java", JAVA_SOURCE)
    start_small_cluster(cluster)
    with Client(cluster.config, default_timeout=20) as client:
        for player in range(16):
            client.open_session().execute_request(
                Request().set_field(f"player:{player}", "save", os.urandom(7 << 20))
            )
    result = subprocess.run(
        [java, "-Xmx96m", *arguments, cluster.config, "2" if IS_CONTROL else "16"],
        capture_output=True,
        text=True,
        timeout=60,
    )
    print(result.stderr[:200])
    outcomes = result.stdout.split()
    assert outcomes or "OutOfMemoryError" in result.stderr
    report_result(
        "unanswered" not in result.stdout, f"{outcomes} record={read_record(cluster, 'player:ada')}"
    )
