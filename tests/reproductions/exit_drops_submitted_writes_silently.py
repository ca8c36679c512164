"""A normal exit discards submitted causal writes of a healthy cluster, and prints no warning.

Promise: "A client that is open at the exit still waits for its causal writes, except in Go"
(docs/clients.md), "and warns of those that are lost or still unconfirmed" (docs/client-api.md).

Trigger: a game server submits 10 causal saves for each of 100 players without waiting, as a game
loop does, and ends: by the return from Main in C#, and by process.exit in Node. The control waits
for the replies first.

Cause: the exit closes the client, which fails every unanswered request
(ClientCore::fail_unanswered_requests). BatchClient::close_detached has detached the binding by
then, so BatchOutput::append_to_batch drops those replies (src/client/c_api/batch_output.cc), and
the warning counts only answered writes. Node has not even passed its commands to the library, since
Connection.sendCommand (clients/node/lib/connection.js) waits for the next tick. Applying the
writes, or any line on standard error, counts as right behavior.
"""

import shutil
import subprocess

from clients_support import IS_CONTROL, start_small_cluster
from language_support import build_source
from report_support import Client, FaultCluster, Request, report_result

SOURCES = {
    "mono": (
        "Saves.cs",
        """
using System.Collections.Generic;
using TandemKV;

class Saves
{
    static void Main(string[] arguments)
    {
        Client client = Client.OpenAsync(arguments[0]).Result;
        client.OpenSession().ExecuteAsync(new Request().GetRecord("saves")).Wait();
        var calls = new List<PendingCall>();
        for (int player = 0; player < 100; ++player)
        {
            Session session = client.OpenSession();
            for (int index = 0; index < 10; ++index)
                calls.Add(session.Submit(
                    new Request(Consistency.Causal).IncrementField("saves", "count", 1)));
        }
        if (arguments[1] == "control") calls.ForEach(call => call.WaitAsync().Wait());
    }
}
""",
    ),
    "node": (
        "saves.mjs",
        """
import { Client, Request } from "tandemkv";

const client = await Client.open(process.argv[2]);
await client.openSession().execute(new Request().getRecord("saves"));
const calls = [];
for (let player = 0; player < 100; ++player) {
  const session = client.openSession();
  for (let index = 0; index < 10; ++index) {
    calls.push(session.submit(new Request("causal").incrementField("saves", "count", 1)));
  }
}
if (process.argv[3] === "control") await Promise.all(calls.map((call) => call.wait()));
process.exit(0);
""",
    ),
}
if shutil.which("dotnet"):
    SOURCES["dotnet"] = SOURCES["mono"]

with FaultCluster(node_count=3, shard_count=1) as cluster:
    commands = {
        language: build_source(cluster, language, *source) for language, source in SOURCES.items()
    }
    start_small_cluster(cluster)
    dropped_counts = {}
    with Client(cluster.config, default_timeout=20) as client:
        session = client.open_session()
        for language, command in commands.items():
            dropped_counts[language] = []
            for _ in range(5):
                session.execute_request(Request().delete_record("saves"))
                result = subprocess.run(
                    [*command, cluster.config, "control" if IS_CONTROL else "trigger"],
                    capture_output=True,
                    text=True,
                    timeout=30,
                    check=True,
                )
                reply = session.execute_request(Request().get_field("saves", "count"))
                applied_count = reply.results[0].get_integer() or 0
                dropped_counts[language].append(0 if result.stderr else 1000 - applied_count)
    report_result(
        not any(map(any, dropped_counts.values())),
        f"writes of 1,000 dropped without a warning, per run: {dropped_counts}",
    )
