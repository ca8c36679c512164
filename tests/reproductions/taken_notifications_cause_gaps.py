"""A program that has taken every notification gets gaps, although nothing is queued.

Promise: a gap replaces changes only beyond 4 MiB per subscription and 64 MiB per client that the
client queues (docs/changes.md). Release 0.4.0 reports no gap here.
Trigger: a Node program has 1,000 subscriptions. Each record gets one write of 100 kB, and the
program takes that notification at once, without waiting for a further one.
Cause: NotificationQueue::take_all_notifications (src/client/c_api/notification_queue.cc) counts
the taken bytes until the subscription's next wait.
Right behavior: no gap.
--control starts the next wait at once.
"""

import subprocess

from known_support import IS_CONTROL, SmallCluster
from language_support import build_source
from report_support import report_result

SOURCE = """
import { Client, NotificationKind, Request } from "tandemkv";

const client = await Client.open(process.argv[2], { defaultTimeoutMs: 20000 });
const session = client.openSession();
let gapCount = 0;
for (let index = 0; index < 1000; ++index) {
  const subscription = client.subscribeKey(`player:${index}`);
  await subscription.takeNotification();
  await session.execute(new Request().setField(`player:${index}`, "save", Buffer.alloc(100000)));
  gapCount += (await subscription.takeNotification()).kind === NotificationKind.Gap;
  if (process.argv[3] === "True") subscription.takeNotification();
}
console.log(gapCount);
process.exit(0);
"""

with SmallCluster(3, shard_count=3) as cluster:
    command = build_source(cluster, "node", "gaps.mjs", SOURCE)
    cluster.start_cluster()
    gap_count = int(subprocess.run([*command, cluster.config, str(IS_CONTROL)], text=True,
                                   capture_output=True, timeout=120, check=True).stdout)
    report_result(gap_count == 0, f"{gap_count} of 1,000 notifications are gaps")
