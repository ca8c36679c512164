"""A C# callback that starts a lasting async void method blocks all later callbacks.

Promise: on_lost_writes, on_resolved and on_warning get each report (docs/clients.md). Release 0.4.0
delivers them.
Trigger: a synchronous callback starts a background loop that is an async void method, and returns.
Cause: CallbackContext (clients/dotnet/TandemKV/CallbackContext.cs) cannot tell that method from an
async callback, so the report never finishes. Nothing shows the later ones until the close.
Right behavior: the callback runs again.
--control declares the loop as async Task.
"""

import subprocess

from known_support import IS_CONTROL, SmallCluster
from language_support import build_source
from report_support import report_result

SOURCE = """
using System;
using System.Threading;
using System.Threading.Tasks;
using TandemKV;

class Reports
{
    static int callCount;

    static async RETURN_TYPE MonitorLatency()
    {
        while (true) await Task.Delay(100);
    }

    static void Main(string[] arguments)
    {
        var options = new ClientOptions { SlowRequestThreshold = TimeSpan.FromTicks(10) };
        options.OnWarning = message =>
        {
            if (Interlocked.Increment(ref callCount) == 1) MonitorLatency();
        };
        Session session = Client.OpenAsync(arguments[0], options).Result.OpenSession();
        for (int index = 0; index < 4; ++index)
        {
            session.ExecuteAsync(new Request().GetRecord("player:1")).Wait();
            Thread.Sleep(1100);
        }
        Console.WriteLine(callCount);
    }
}
"""

with SmallCluster(3, shard_count=1) as cluster:
    source = SOURCE.replace("RETURN_TYPE", "Task" if IS_CONTROL else "void")
    command = build_source(cluster, "mono", "Reports.cs", "#pragma warning disable 4014" + source)
    cluster.start_cluster()
    call_count = int(subprocess.run([*command, cluster.config], capture_output=True, text=True,
                                    timeout=60, check=True).stdout)
    report_result(call_count > 1, f"OnWarning ran {call_count} times for 4 slow requests")
