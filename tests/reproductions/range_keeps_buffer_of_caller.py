"""Node's Range and C#'s Selection change with the caller's buffer, so a removal deletes other
members.

Promise: "An immutable selection" (clients/node/index.d.ts) and "An immutable range"
(clients/dotnet/TandemKV/Selection.cs). Java's Range copies its arguments.
Trigger: a program builds the range of the member "a" from a buffer, reuses the buffer for "c", and
then removes the range.
Cause: clients/node/lib/range.js and Selection.cs keep references to the bounds and the cursor.
--control passes a copy of the buffer.
"""

import subprocess

from clients_support import IS_CONTROL, start_small_cluster
from language_support import build_source
from report_support import FaultCluster, report_result

NODE_SOURCE = """
import { Client, Range, Request } from "tandemkv";

const client = await Client.open(process.argv[2]);
const session = client.openSession();
await session.execute(
  new Request().addMember("node", "members", "a").addMember("node", "members", "c"));
const buffer = Buffer.from("a");
const name = process.argv[3] === "control" ? Buffer.from(buffer) : buffer;
const range = Range.selectNames(name, name);
buffer.write("c");
await session.execute(new Request().removeRange("node", "members", range));
await client.close();
"""
CSHARP_SOURCE = """
using TandemKV;

class Removal
{
    static void Main(string[] arguments)
    {
        using (Client client = Client.OpenAsync(arguments[0]).GetAwaiter().GetResult())
        {
            Session session = client.OpenSession();
            session.ExecuteAsync(new Request().AddMember("mono", "members", "a")
                .AddMember("mono", "members", "c")).Wait();
            byte[] buffer = { (byte)'a' };
            byte[] name = arguments[1] == "control" ? (byte[])buffer.Clone() : buffer;
            Selection selection = Selection.SelectNames(name, name);
            buffer[0] = (byte)'c';
            session.ExecuteAsync(new Request().RemoveRange("mono", "members", selection)).Wait();
        }
    }
}
"""

with FaultCluster(node_count=1, shard_count=1) as cluster:
    commands = {
        "node": build_source(cluster, "node", "removal.mjs", NODE_SOURCE),
        "mono": build_source(cluster, "mono", "Removal.cs", CSHARP_SOURCE),
    }
    start_small_cluster(cluster)
    wrong_languages = []
    for language, command in commands.items():
        subprocess.run(
            [*command, cluster.config, "control" if IS_CONTROL else "trigger"],
            check=True,
            timeout=30,
        )
        record = cluster.require_command("export", "--prefix", language)
        print(record)
        assert ('"a"' in record) != ('"c"' in record), record
        if '"a"' in record:
            wrong_languages.append(language)
    report_result(not wrong_languages, f"languages_that_removed_the_wrong_member={wrong_languages}")
