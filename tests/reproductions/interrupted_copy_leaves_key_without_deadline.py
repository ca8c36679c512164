"""copy_from_redis.py copies keys with their deadlines, and is safe to repeat.

Steps: Redis has 20,000 login locks with a time to live of 35 s. Start the script 40 times on
different --match patterns, and end each run with Ctrl-C. When the locks have expired in Redis, run
it to its end.
Expected: every lock that was copied has its deadline, so none is left.
Got: the repeat exits with 0, and several locks exist without a deadline, forever. SET and PEXPIREAT
are separate commands.
--control: small patterns, whose runs end by themselves.
"""

import signal
import subprocess
import time

from gateway_support import (
    GATEWAY_PORT,
    IS_CONTROL,
    REDIS_PORT,
    RespConnection,
    run_copy_script,
    start_gateway,
    start_redis,
)
from report_support import PROJECT_DIRECTORY, FaultCluster, report_result

RUN_COUNT = 40
TIME_TO_LIVE_SECONDS = 35
KEYS = [f"lock:{index % RUN_COUNT}:{index}" for index in range(240 if IS_CONTROL else 20000)]

with FaultCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    start_redis(cluster)
    reference = RespConnection(REDIS_PORT)
    for start in range(0, len(KEYS), 1000):
        reference.run_pipeline(
            *(
                ["SET", key, "owner", "EX", TIME_TO_LIVE_SECONDS]
                for key in KEYS[start:start + 1000]
            )
        )
    expiry_time = time.monotonic() + TIME_TO_LIVE_SECONDS
    for run_index in range(RUN_COUNT):
        process = subprocess.Popen(
            [
                "/usr/bin/python3",
                PROJECT_DIRECTORY / "examples/copy_from_redis.py",
                f"redis://127.0.0.1:{REDIS_PORT}",
                f"redis://127.0.0.1:{GATEWAY_PORT}",
                "--match",
                f"lock:{run_index}:*",
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        cluster.child_processes.append(process)
        if not IS_CONTROL:
            time.sleep(0.6)
            process.send_signal(signal.SIGINT)
        process.wait(30)
    time.sleep(max(0, expiry_time + 1 - time.monotonic()))
    result = run_copy_script()
    connection = RespConnection()
    permanent_keys = [
        key
        for start in range(0, len(KEYS), 200)
        for key, time_to_live in zip(
            KEYS[start:start + 200],
            connection.run_pipeline(*(["TTL", key] for key in KEYS[start:start + 200])),
        )
        if time_to_live == -1
    ]
    report_result(
        not permanent_keys,
        (
            f"the repeat exited with {result.returncode}; {len(permanent_keys)} locks have no "
            f"deadline after {RUN_COUNT} runs: {permanent_keys[:3]}"
        ),
    )
