#!/usr/bin/env python3
"""The documented replacement of the authority makes a backup fail whose pipe pauses for seconds.

Promise (docs/security.md): no request fails if every process has logged the last reload before each
step. security.md: a backup to a slow pipe survives the replacement.
Steps: start a backup of 48 MB whose reader takes 0.8 MB/s. Run steps 1 and 2 of the replacement,
and wait until the nodes and the backup have logged each. The reader pauses once the backup has
logged step 2, as an upload does between two parts. Run step 3 after 3 s, and resume 12 s after
the nodes have logged it.
Expected: the backup succeeds.
Got: it fails, since the snapshots have ended. Nothing serves the connections that hold them during
the pause, so they never prove the new certificate, and the nodes close them.

--control: the reader pauses as long, but step 3 is left out.
--short-pause resumes 2 s after step 3. About half of the runs then fail with "tlsv1 alert unknown
ca", since those connections answer with the replaced certificate.
"""

import os
import shutil
import subprocess
import sys
import threading
import time

from membership_support import IS_CONTROL, MembershipCluster
from report_support import report_result, wait_until

READ_BYTES = 80000
READ_INTERVAL_SECONDS = 0.1
RESUME_DELAY_SECONDS = 2 if "--short-pause" in sys.argv else 12
is_replaced = threading.Event()


def count_reloads(process_name):
    return cluster.read_log(process_name).count("reloaded the credentials")


def read_output(pipe):
    while pipe.read(READ_BYTES):
        is_replaced.wait(READ_INTERVAL_SECONDS)
        if count_reloads("backup") >= 2:
            is_replaced.wait()


def add_authority(source, target):
    with open(target / "ca.crt", "a") as file:
        file.write((source / "ca.crt").read_text())


def replace_certificate(source, target):
    for name in ("tls.crt", "tls.key"):
        shutil.copy(source / name, target)


def remove_old_authority(source, target):
    shutil.copy(source / "ca.crt", target)


def run_step(change_files, process_names):
    counts = {name: count_reloads(name) for name in process_names}
    for role in ("peer", "operator", "client"):
        change_files(cluster.directory / "new" / role, cluster.directory / "credentials" / role)
    assert wait_until(lambda: all(count_reloads(name) > count for name, count in counts.items()),
                      40), f"a process has not logged {change_files.__name__}"


with MembershipCluster(node_count=3, shard_count=8,
                       top_level_keys='credentials_directory = "credentials"') as cluster:
    for name in ("credentials", "new"):
        cluster.require_command("credentials", "create", "--output-directory",
                                cluster.directory / name)
    cluster.start_cluster()
    cluster.write_accounts(480, value_bytes=100000)
    backup = cluster.spawn_process("backup", "backup", "-", output=subprocess.PIPE)
    threading.Thread(target=read_output, args=(backup.stdout,), daemon=True).start()
    time.sleep(2)
    for step in (add_authority, replace_certificate):
        run_step(step, (*cluster.founder_ids, "backup"))
        time.sleep(3)
    if not IS_CONTROL:
        run_step(remove_old_authority, cluster.founder_ids)
    time.sleep(RESUME_DELAY_SECONDS)
    is_replaced.set()
    report_result(backup.wait(100) == os.EX_OK, cluster.read_log("backup").splitlines()[-1])
