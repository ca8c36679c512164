"""An exit prints no warning for submitted writes that fail before the library's exit handler runs.

Promise: "A client that is open at the exit gives its submitted requests 2 s, waits for its causal
writes, and warns of any that fail" (docs/clients.md).
Trigger: a Node game server submits its last saves, and calls process.exit. The client has
already seen that the shard is down, so the saves fail at once. Another exit listener takes 0.5 s,
without which it is a race.
Cause: BatchOutput::add_reply (src/client/c_api/batch_output.cc) counts only the failures that
follow detach_binding. Earlier ones stay in a batch that the binding never reads.
Right behavior: a line on standard error.
--control omits that listener and the request that sees the outage, so the saves fail later.
"""

import subprocess

from known_support import IS_CONTROL, SmallCluster
from language_support import Program, build_source
from report_support import report_result

SOURCE = """
import { once } from "node:events";
import { Client, Request } from "tandemkv";

const client = await Client.open(process.argv[2]);
const session = client.openSession();
await session.execute(new Request().getRecord("player:1"));
console.log("connected");
await once(process.stdin, "data");
const delayMs = Number(process.argv[3]);
if (delayMs > 0) {
  await session.execute(new Request().getRecord("player:1")).catch((error) => error.code);
}
for (let player = 0; player < 100; ++player) {
  client.openSession().submit(new Request("causal").setField(`player:${player}`, "level", "7"));
}
process.on("exit", () => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, delayMs));
process.exit(0);
"""

with SmallCluster(3, shard_count=1) as cluster:
    command = build_source(cluster, "node", "saves.mjs", SOURCE)
    cluster.start_cluster()
    program = Program(cluster, [*command, cluster.config, 0 if IS_CONTROL else 500],
                      stderr=subprocess.PIPE)
    program.expect_line("connected")
    cluster.stop_nodes(*cluster.founder_ids)
    program.resume_program()
    warnings = program.process.stderr.read()
    assert program.process.wait() == 0, warnings
    report_result(bool(warnings), f"100 saves have failed, and standard error has {warnings!r}")
