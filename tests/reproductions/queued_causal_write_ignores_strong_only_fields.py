"""A causal write that waits at the leader is applied to a strong-only field after `config set` has
returned.

Promises: the cluster refuses causal writes to strong_only_fields, and `config set` returns once
every node that answers uses the new values (docs/configuration.md).

Steps, on 3 nodes:
1. `shard throttle` stops the replication of a transaction's decider, so its lock on a player stays.
2. A causal increment of "coins" waits for that lock. `config set strong_only_fields=["coins"]`
returns.
3. The transaction commits.

Expected: InvalidArgument, unless the write ran before `config set` returned.
Got: seconds later the increment is applied and acknowledged as a causal write, which a failover can
lose.
--control: the increment is submitted after `config set`.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from report_support import Client, Request, TandemKVError, report_result
from time_support import IS_CONTROL, ClockCluster, try_execute


def increment_coins(client):
    reply = try_execute(
        client.open_session(), Request("causal").increment_field("{0}", "coins", 30)
    )
    return reply, time.monotonic()


with ClockCluster(3, 3, 2, lock_timeout="30s") as cluster, ThreadPoolExecutor(2) as pool:
    cluster.start_cluster()
    with Client(cluster.config, default_timeout=9, use_witnesses=False) as client:
        client.open_session().execute_request(Request().set_field("{0}", "coins", 100))
        cluster.require_command("shard", "throttle", 1, 0, "--duration", 4)
        pool.submit(client.open_session().execute_request, Request(decider="{2}")
                    .increment_field("{2}", "coins", 1).increment_field("{0}", "coins", -1))
        time.sleep(0.5)
        increment = None if IS_CONTROL else pool.submit(increment_coins, client)
        time.sleep(0.2)
        cluster.require_command("config", "set", 'strong_only_fields=["coins"]')
        change_time = time.monotonic()
        reply, reply_time = increment.result() if increment else increment_coins(client)
    report_result(
        isinstance(reply, TandemKVError) or reply_time < change_time + 0.5,
        f"reply={type(reply).__name__} seconds_after_config_set={reply_time - change_time:.1f}",
    )
