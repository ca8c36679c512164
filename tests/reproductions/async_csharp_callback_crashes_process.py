"""A C# server whose OnLostWrites awaits the client is aborted by the first failover that loses a
write.

Promise: "Callbacks for lost writes, resolutions and warnings run one at a time, and may use the
client. If one throws ... its report goes to standard error" (docs/clients.md).

Trigger: the callback reloads the player, as docs/client-api.md advises after a loss. The C# client
has only asynchronous calls, so the callback is an async lambda. Its request is the session's next
one, and so always fails with RolledBack. The control waits with GetAwaiter().GetResult() instead.

Cause: the callbacks of ClientOptions are Actions (clients/dotnet/TandemKV/ClientOptions.cs), so an
async lambda compiles, without a warning, to async void. Connection.RunReport finishes the report at
its first await, and its exception is rethrown on the thread pool. Node awaits such a callback, and
Python refuses it. A refusal at OpenAsync counts as right behavior.

It uses dotnet if that is on PATH, and mono.
"""

import shutil
import subprocess

from clients_support import IS_CONTROL, WriteLoss, start_small_cluster
from language_support import Program, build_source
from report_support import FaultCluster, report_result

SOURCE = """
using System;
using System.Threading;
using TandemKV;

class Reload
{
    static void Main(string[] arguments)
    {
        Session session = null;
        Request reload = new Request().GetRecord("player:1");
        var options = new ClientOptions();
        if (arguments[1] == "trigger")
        {
            options.OnLostWrites = async (sessionId, lostWrites) =>
                await session.ExecuteAsync(reload);
        }
        else
        {
            options.OnLostWrites = (sessionId, lostWrites) =>
                session.ExecuteAsync(reload).GetAwaiter().GetResult();
        }
        Client client;
        try
        {
            client = Client.OpenAsync(arguments[0], options).GetAwaiter().GetResult();
        }
        catch (ArgumentException)
        {
            Console.WriteLine("refused");
            return;
        }
        session = client.OpenSession();
        session.ExecuteAsync(reload).Wait();
        Console.WriteLine("ready");
        Console.ReadLine();
        session.ExecuteAsync(
            new Request(Consistency.Causal).SetField("player:1", "position", "3,4")).Wait();
        Console.WriteLine("written");
        Console.ReadLine();
        Thread.Sleep(3000);
        client.Dispose();
    }
}
"""

with FaultCluster(node_count=3, shard_count=1, failure_timeout="1s") as cluster:
    commands = {
        runtime: build_source(cluster, runtime, "Reload.cs", SOURCE)
        for runtime in ("dotnet", "mono")
        if shutil.which(runtime)
    }
    assert commands, "neither dotnet nor mono is on PATH"
    start_small_cluster(cluster)
    programs = {
        runtime: Program(
            cluster,
            [*command, cluster.config, "control" if IS_CONTROL else "trigger"],
            stderr=subprocess.PIPE,
            cwd=cluster.directory,
        )
        for runtime, command in commands.items()
    }
    first_lines = {program.read_line() for program in programs.values()}
    if first_lines == {"refused"}:
        report_result(True, "OpenAsync refuses the callback")
    assert first_lines == {"ready"}, first_lines
    loss = WriteLoss(cluster)
    loss.stop_followers()
    for program in programs.values():
        program.resume_program()
    for program in programs.values():
        program.expect_line("written")
    loss.replace_leader()
    exit_statuses = {}
    for runtime, program in programs.items():
        errors = program.process.communicate("\n", timeout=30)[1]
        print(f"{runtime}: {errors.strip()[:200]!r}")
        assert "failover" in errors, "the failover has lost no write"
        exit_statuses[runtime] = program.process.returncode
    report_result(not any(exit_statuses.values()), f"exit statuses: {exit_statuses}")
