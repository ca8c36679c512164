"""A node misses its heartbeats while 300 clients write and read values of 1 MB.

Promise (docs/guarantees.md, Fault suite): overload and very large requests cause no election.
Steps: for 10 s, 300 clients send 100 strong requests a second to their own records on three nodes.
Each writes a field and reads 1 MB, and in a fifth of them that field has 1 MB too.
Expected: no link between the nodes goes down.
Got: once, on a loaded machine, a node lost its shards. The cause is unknown.
"""

from bench_support import BenchLoad, count_link_failures
from report_support import FaultCluster, report_result

WORKLOAD = """
warmup_seconds = 1
client_count = 300
player.fields = { data = 1_000_000 }
[[actions.read_large.steps]]
strong = [{ type = "increment", field = "version" },
          { type = "get", field = "data" }]
[[actions.write_large.steps]]
strong = [{ type = "set", field = "data", size = 1_000_000 },
          { type = "get", field = "data" }]
[groups]
editors = { session_count = 300, rate = 200, actions = { read_large = 4, write_large = 1 } }
"""

with FaultCluster(node_count=3, memory_bytes="1GiB") as cluster:
    cluster.start_cluster()
    load = BenchLoad(cluster, WORKLOAD, 10)
    initial_count = count_link_failures(cluster)
    report = load.wait_for_report()
    failure_count = count_link_failures(cluster) - initial_count
report_result(failure_count == 0, f"link failure_count={failure_count}; errors={report['errors']};"
              f" {report['completed_ops_per_second']:.0f} operations/s")
