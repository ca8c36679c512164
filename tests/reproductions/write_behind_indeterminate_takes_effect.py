"""After a write fails with INDETERMINATE, the commands pipelined behind it get ABORTED and take no
effect.

Steps: the disks stall for 3 s while a connection sends three HINCRBY commands for one player as a
pipeline.
Expected: the first may be applied. The second and third get ABORTED and are not applied, so they
can be sent again.
Got: all three get INDETERMINATE and are applied, since they shared a request. redis-py's execute()
raises only the first error, so an application that relies on the promise applies the other two
twice.
--control: the three commands have idempotency keys, and so share no request.
"""


from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result, wait_until

with FaultCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    for attempt in range(5):
        key = f"player:{attempt}"
        connection = RespConnection()
        for index in range(50):
            connection.run_command(["HSET", key, "position", index])
        for node_id in cluster.nodes:
            cluster.set_faults(node_id, write_delay_us=-1)
        replies = connection.run_pipeline(
            *(
                (
                    ["APPLY", "ID", f"{key}:{field}", "INCREMENT", key, field, 1]
                    if IS_CONTROL
                    else ["HINCRBY", key, field, 1]
                )
                for field in ("first", "second", "third")
            )
        )
        for node_id in cluster.nodes:
            cluster.set_faults(node_id)
        assert wait_until(lambda: connection.run_command("SESSION FLUSH") == "OK", 30)
        if str(replies[0]).startswith("INDETERMINATE"):
            values = connection.run_command(["HMGET", key, "first", "second", "third"])
            report_result(
                values[1:] == [None, None],
                f"replies {[reply[:13] for reply in replies]}; stored {values}",
            )
    raise AssertionError("no first write was indeterminate")
