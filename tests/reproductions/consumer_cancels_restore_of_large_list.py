"""`restore --key` exits with 0, but drops most of a large list whose consumer catches up with it.

Promise (docs/backup.md): `restore --key` returns a record to the backup's state "in a cluster that
serves", and `import` creates each record of its file.
Steps: back up a gateway's list of 200,000 jobs, and delete it. One connection then alternates
`RPUSH` of a new job and `LPOP queue 5000`. Meanwhile run `restore --key queue`. No fault.
Expected: each saved job is popped or still in the list, as in release 0.3.0, or the command fails.
Got: exit status 0, and most jobs are in neither. The `LPOP` that empties the list deletes the
record with the loader's field, so the command skips all of its remaining requests.
--control starts the consumer after the command.
"""

import threading

from gateway_support import IS_CONTROL, ErrorReply, RespConnection, start_gateway
from report_support import FaultCluster, report_result

JOB_COUNT = 200000
popped_jobs, errors, is_restored = set(), set(), threading.Event()


def consume_jobs(connection):
    """Returns when the list is empty after the restore."""
    while True:
        is_last_round = is_restored.is_set()
        connection.run_command("RPUSH queue new")
        jobs = connection.run_command("LPOP queue 5000")
        if isinstance(jobs, ErrorReply):
            errors.add(jobs)
            continue
        popped_jobs.update(jobs or ())
        if is_last_round and connection.run_command("LLEN queue") == 0:
            return


with FaultCluster(3, 4) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    connection = RespConnection()
    for first_index in range(0, JOB_COUNT, 1000):
        jobs = [f"job:{index}" for index in range(first_index, first_index + 1000)]
        assert connection.run_command(["RPUSH", "queue", *jobs]) == first_index + 1000
    backup_path = cluster.directory / "game.backup"
    cluster.require_command("backup", backup_path)
    assert connection.run_command("DEL queue") == 1
    consumer = threading.Thread(target=consume_jobs, args=(connection,), daemon=True)
    if not IS_CONTROL:
        consumer.start()
    result = cluster.run_command("restore", backup_path, "--key", "queue")
    is_restored.set()
    if IS_CONTROL:
        consumer.start()
    consumer.join(60)
    assert not consumer.is_alive(), errors
    job_count = len(popped_jobs - {b"new"})
    report_result(job_count == JOB_COUNT or result.returncode != 0,
                  f"exit status {result.returncode}, {result.stdout.splitlines()[-1:]}; "
                  f"{job_count} of {JOB_COUNT} jobs were restored; errors of LPOP: {errors}")
