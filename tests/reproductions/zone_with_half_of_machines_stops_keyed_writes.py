"""The loss of a zone with half of the machines stops all keyed writes, and nothing warns of it.

Promise: `configure` prints that losing one zone costs a shard at most 1 of 3 replicas, and `status`
reports a layout that depends on one zone. docs/guarantees.md requires a majority of the machines.

Steps: list four machines in the zones a, a, b and c. Run `configure --replicas 3`, start such a
cluster, and run `status --check`. Kill the nodes of zone a. Send plain writes and keyed ones.

Expected: the keyed writes succeed, or `configure` has mentioned clocks or idempotency keys.
Got: no warning. The plain writes succeed, and every keyed write is unavailable.
--control: a fifth machine is in zone b.
"""

import re
import subprocess
import time

from report_support import BINARY, Client, Request, count_outcomes, report_result, try_request
from time_support import IS_CONTROL, ClockCluster

ZONES = "aabcb" if IS_CONTROL else "aabc"


class ZoneCluster(ClockCluster):
    def write_config(self):
        super().write_config()
        self.config.write_text(
            re.sub(
                r"^id = (\d+)$",
                lambda match: f'{match[0]}\nzone = "{ZONES[int(match[1]) - 1]}"',
                self.config.read_text(),
                flags=re.MULTILINE,
            )
        )


with ZoneCluster(len(ZONES), 3, 4, memory_bytes="512MiB") as cluster:
    (cluster.directory / "hosts.txt").write_text(
        "".join(f"127.0.1.{index} {zone}\n" for index, zone in enumerate(ZONES, 1))
    )
    output = subprocess.check_output(
        [BINARY, "configure", "--hosts", "hosts.txt", "--output", "unused.toml", "--replicas", "3"],
        cwd=cluster.directory,
        stderr=subprocess.STDOUT,
        text=True,
    )
    print(output)
    cluster.start_cluster()
    cluster.stop_nodes(1, 2)
    time.sleep(3)
    with Client(cluster.config, default_timeout=3) as client:
        requests = [Request().set_field(f"player:{index}", "name", "a") for index in range(4)]
        assert count_outcomes(try_request(client, request) for request in requests) == {"ok": 4}
        counts = count_outcomes(
            try_request(client, request.set_idempotency_key(f"order:{index}"))
            for index, request in enumerate(requests)
        )
    has_warning = "clock" in output or "idempotency" in output
    report_result(counts == {"ok": 4} or has_warning, f"keyed writes: {counts}; {has_warning=}")
