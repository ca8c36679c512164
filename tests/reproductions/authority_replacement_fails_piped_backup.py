#!/usr/bin/env python3
"""The documented replacement of the authority makes a backup to a slow pipe fail.

Promise (docs/security.md): the replacement needs no restart, and no request fails, if every process
has logged the last reload before each step. docs/backup.md: a backup can be written to a pipe.
Steps: start a backup of 48 MB whose reader takes 0.8 MB/s. Replace the authority. After each step,
wait until the nodes and the backup have logged the reload, and 3 s more.
Expected: the backup succeeds.
Got: it fails with a TLS error. Each of its jobs has its own copy of the credentials, which it
reloads only while it waits for a node, so the logged reload was that of another copy.

--control: the files stay unchanged.
"""

import os
import shutil
import subprocess
import threading
import time

from membership_support import IS_CONTROL, MembershipCluster
from report_support import report_result, wait_until

READ_BYTES = 80000
READ_INTERVAL_SECONDS = 0.1


def read_slowly(pipe):
    while pipe.read(READ_BYTES):
        time.sleep(READ_INTERVAL_SECONDS)


def add_authority(source, target):
    with open(target / "ca.crt", "a") as file:
        file.write((source / "ca.crt").read_text())


def replace_certificate(source, target):
    for name in ("tls.crt", "tls.key"):
        shutil.copy(source / name, target)


def remove_old_authority(source, target):
    shutil.copy(source / "ca.crt", target)


def count_reloads(process_name):
    return cluster.read_log(process_name).count("reloaded the credentials")


with MembershipCluster(node_count=3, shard_count=8,
                       top_level_keys='credentials_directory = "credentials"') as cluster:
    for name in ("credentials", "new"):
        cluster.require_command("credentials", "create", "--output-directory",
                                cluster.directory / name)
    cluster.start_cluster()
    cluster.write_accounts(480, value_bytes=100000)
    backup = cluster.spawn_process("backup", "backup", "-", output=subprocess.PIPE)
    threading.Thread(target=read_slowly, args=(backup.stdout,), daemon=True).start()
    time.sleep(2)
    for run_step in () if IS_CONTROL else (add_authority, replace_certificate,
                                           remove_old_authority):
        counts = {name: count_reloads(name) for name in (*cluster.founder_ids, "backup")}
        for role in ("peer", "operator", "client"):
            run_step(cluster.directory / "new" / role, cluster.directory / "credentials" / role)
        assert wait_until(lambda: backup.poll() is not None or all(
            count_reloads(name) > count for name, count in counts.items()), 40)
        print(f"{run_step.__name__}: the backup has logged {count_reloads('backup')} reloads")
        time.sleep(3)
    report_result(backup.wait(100) == os.EX_OK, cluster.read_log("backup").splitlines()[-1])
