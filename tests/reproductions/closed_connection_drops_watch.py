"""EXEC replies null if a watched record was written (docs/gateway.md), also with ioredis and its
default options.

Steps: a write of an ioredis client fails during a pause of the node. The client then watches a
balance of 100 and reads it. Another client adds 50. After 400 ms, the first sets it to 100 - 30 in
a block.
Expected: the block does not run, and the balance is 150. Got: the gateway has closed the connection
after its OK to WATCH. ioredis reconnects silently, the block runs, and the balance is 70.

--control does not pause the node. NODE_PATH, by default tests/gateway/node_modules, has ioredis.
"""

import json
import os
import subprocess

from gateway_support import GATEWAY_PORT, IS_CONTROL, RespConnection, start_gateway
from report_support import PROJECT_DIRECTORY, FaultCluster, report_result

PROGRAM = """
const Redis = require("ioredis");
const { setTimeout: sleep } = require("timers/promises");
const [port, nodePid] = process.argv.slice(1).map(Number);
(async () => {
  const client = new Redis(port, "127.0.0.1"), otherClient = new Redis(port, "127.0.0.1");
  await client.set("balance", 100);
  await otherClient.ping();
  if (nodePid) process.kill(nodePid, "SIGSTOP");
  const writeReply = await client.set("visit", 1).catch(String);
  if (nodePid) process.kill(nodePid, "SIGCONT");
  const watchReply = await client.watch("balance").catch(String);
  let execReply = "not sent";
  const balance = Number(await client.get("balance"));
  await otherClient.incrby("balance", 50);
  await sleep(400);
  if (watchReply === "OK") {
    execReply = await client.multi().set("balance", balance - 30).exec().catch(String);
  }
  console.log(JSON.stringify({ writeReply, watchReply, execReply }));
  process.exit(0);
})();
"""

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    node_pid = 0 if IS_CONTROL else cluster.nodes[1].pid
    output = subprocess.check_output(
        ["node", "-e", PROGRAM, str(GATEWAY_PORT), str(node_pid)],
        env={"NODE_PATH": str(PROJECT_DIRECTORY / "tests/gateway/node_modules"), **os.environ},
        timeout=60,
    )
    replies = json.loads(output)
    assert (replies["writeReply"] == "OK") == IS_CONTROL, replies
    balance = int(RespConnection().run_command("GET balance"))
    report_result(balance == 150, f"the balance is {balance}; {replies}")
