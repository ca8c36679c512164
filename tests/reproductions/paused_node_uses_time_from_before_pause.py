"""A node that is paused between reading its clock and recv runs later requests at the time before
the pause.

Promises (docs/guarantees.md): a time to live counts from an instant between submission and reply,
no request that starts after the deadline finds the record, and an idempotency key protects for its
time to live. All clocks are correct. The only fault is SIGSTOP, which a preloaded library raises
directly before one recv, since a signal from outside rarely hits those microseconds.

Steps: the leader is stopped for --pause-ms (200). At the end of the pause, a client submits a write
with a time to live of 60 s, and a read of a record that expired during the pause. With --replicas 1
no election limits the pause: --replicas 1 --pause-ms 1150 also defeats an idempotency key of 1 s,
whose increment is repeated at once.

Expected: the deadline is at least 60 s after the submission, the read finds nothing, and the
increment applies once.
Got: the deadline is early by the pause, the read finds the record, and the increment applies twice.
--control: the same pause, but SIGSTOP is sent while the node waits for input.
"""

import asyncio
import signal
import subprocess
import time

from report_support import AsyncClient, Request, report_result
from time_support import IS_CONTROL, ClockCluster, get_option

REPLICA_COUNT = get_option("--replicas", 5)
PAUSE_SECONDS = get_option("--pause-ms", 200) / 1000
TOLERANCE_MS = 20
STOP_KEY = "stop-before-recv"
SHIM_SOURCE = f"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <string.h>
#include <sys/socket.h>

ssize_t recv(int descriptor, void* buffer, size_t size, int flags) {{
  ssize_t (*next)(int, void*, size_t, int) = dlsym(RTLD_NEXT, "recv");
  char bytes[4096];
  const ssize_t byte_count = next(descriptor, bytes, sizeof bytes, MSG_PEEK | MSG_DONTWAIT);
  if (byte_count > 0 && memmem(bytes, byte_count, "{STOP_KEY}", {len(STOP_KEY)})) raise(SIGSTOP);
  return next(descriptor, buffer, size, flags);
}}
"""


class StoppingCluster(ClockCluster):
    def make_environment(self, process_name):
        library_path = self.directory / "stop_shim.so"
        if not library_path.exists():
            subprocess.run(
                ["cc", "-shared", "-fPIC", "-o", library_path, "-x", "c", "-", "-ldl"],
                input=SHIM_SOURCE,
                text=True,
                check=True,
            )
        return {**super().make_environment(process_name), "LD_PRELOAD": str(library_path)}


def make_purchase():
    return (
        Request().increment_field("player:1", "purchase_count", 1).set_idempotency_key("order:1", 1)
    )


async def run_pause(cluster):
    leader_id = cluster.get_leader()
    async with AsyncClient(cluster.config, default_timeout=20) as client:

        def submit_request(request):
            return asyncio.ensure_future(client.open_session().execute_request(request))

        await submit_request(
            Request().set_field("old", "owner", "a").set_expiry("old", PAUSE_SECONDS * 0.75)
        )
        latest_deadline_ms = (time.time() + PAUSE_SECONDS * 0.75) * 1000
        await asyncio.sleep(0.02)
        if IS_CONTROL:
            cluster.signal_nodes(signal.SIGSTOP, leader_id)
        else:
            submit_request(Request("causal").get_field(STOP_KEY, "field"))
        await asyncio.sleep(PAUSE_SECONDS)
        submission_ms = time.time() * 1000
        write = submit_request(
            Request().set_field("new", "owner", "a").set_expiry("new", 60).get_expiry("new")
        )
        read = submit_request(Request().get_field("old", "owner"))
        purchase = submit_request(make_purchase())
        await asyncio.sleep(0.02)
        for _ in range(3):  # The read of STOP_KEY may be sent again.
            cluster.signal_nodes(signal.SIGCONT, leader_id)
            await asyncio.sleep(0.05)
        await purchase
        await submit_request(make_purchase())
        assert time.time() * 1000 - submission_ms < 950 and submission_ms > latest_deadline_ms
        count = await submit_request(Request().get_field("player:1", "purchase_count"))
        return (
            submission_ms + 60000 - (await write).results[2].get_integer(),
            (await read).results[0].value is not None,
            count.results[0].get_integer(),
        )


with StoppingCluster(REPLICA_COUNT, REPLICA_COUNT) as cluster:
    cluster.start_cluster()
    early_ms, is_found, purchase_count = asyncio.run(run_pause(cluster))
    report_result(
        early_ms <= TOLERANCE_MS and not is_found and purchase_count == 1,
        (
            f"deadline_early_ms={early_ms:.0f} is_found_after_deadline={is_found} "
            f"purchase_count={purchase_count}"
        ),
    )
