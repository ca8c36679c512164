"""Writes the test data of a release with that release's programs.

Usage: make_release_data.py RELEASE_CHECKOUT OUTPUT_DIRECTORY, where the checkout has a build/.
The output is cluster.tar.xz. It holds the data directories of a killed cluster, a backup that
precedes the last writes, and manifest.json with the records of both.
"""

import importlib
import json
import os
import re
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

CLUSTER_OPTIONS = ("--nodes=3", "--shards=4", "--set=settings.batch_window=60s")
CENTURY_SECONDS = 100 * 365 * 86400
PLAYER_KEYS = [f"player:{index}" for index in range(40)]


def read_records(tandemkv: Any, session: Any, keys: list[str]) -> dict[str, Any]:
    """Returns the fields and the deadline of each record, in a form that JSON preserves."""
    records = {}
    for key in keys:
        record, deadline = session.execute_request(
            tandemkv.Request().get_record(key).get_expiry(key)).results
        records[key] = {
            "deadline": deadline.get_integer(),
            "fields": {name.decode(): value.decode() if isinstance(value, bytes)
                       else [element.decode() for element in value]
                       for name, value in record.fields.items()}}
    return records


def write_players(tandemkv: Any, session: Any, keys: list[str], label: str) -> None:
    for index, key in enumerate(keys):
        request = tandemkv.Request("causal").increment_field(key, "coins", 100)
        request.set_field(key, f"save:{label}", f"{key} " * 20 * index)
        for number in range(3):
            request.append_element(key, "chat", f"{label} {number}", 4)
        if index % 3 == 0:
            request.set_expiry(key, CENTURY_SECONDS)
        session.execute_request(request)
        session.flush_writes()
    session.execute_request(tandemkv.Request().delete_record(keys[-1]).increment_field(
        keys[0], "coins", -30).increment_field(keys[1], "coins", 30))


def write_data(tandemkv: Any, program: Path, directory: Path) -> dict[str, Any]:
    config_path = directory / "cluster.toml"
    # This stores a cluster map.
    subprocess.run([program, "shard", "transfer", "0", "3", "--config", config_path], check=True)
    with tandemkv.Client(config_path) as client:
        session = client.open_session()
        write_players(tandemkv, session, PLAYER_KEYS[:30], "checkpointed")
        backup_records = read_records(tandemkv, session, PLAYER_KEYS)
        # Every node runs a checkpoint for a backup.
        subprocess.run([program, "backup", directory / "backup", "--config", config_path],
                       check=True)
        write_players(tandemkv, session, PLAYER_KEYS[:19:-1], "logged")
        records = read_records(tandemkv, session, PLAYER_KEYS)
        # Until the batch window ends, only witness records hold these writes.
        for index in range(8):
            key = f"item:{index}"
            reply = client.open_session().execute_request(
                tandemkv.Request().require_absent(key, "owner").set_field(key, "owner", "ada"))
            if not reply.used_fast_path:
                raise RuntimeError(f"the write of {key} was committed before its reply")
            records[key] = {"deadline": None, "fields": {"owner": "ada"}}
    return {"backup": backup_records, "cluster": records}


def main(write_records: Callable[[Any, Path, Path], dict[str, Any]], archive_name: str,
         cluster_options: Sequence[str] = CLUSTER_OPTIONS) -> None:
    checkout, output_directory = (Path(argument).resolve() for argument in sys.argv[1:])
    program = checkout / "build/bin/tandemkv"
    os.environ["TANDEMKV_LIBRARY"] = str(checkout / "build/lib/libtandemkv.so")
    sys.path.insert(0, str(checkout / "clients/python"))
    with tempfile.TemporaryDirectory(dir="/dev/shm") as path:
        directory = Path(path)
        os.environ["TANDEMKV_RUNTIME_DIRECTORY"] = str(directory / "runtime")
        try:
            subprocess.run([program, "cluster", "start", "--data-directory", directory,
                            "--base-port=17400", "--set=name=released",
                            "--set=settings.wal_segment_bytes=1MiB", *cluster_options], check=True)
            manifest = write_records(importlib.import_module("tandemkv"), program, directory)
        finally:
            process_ids = [int(item.read_text()) for item in directory.glob("node-*/pid")]
            # A surviving node would start a failover.
            for signal_number in (signal.SIGSTOP, signal.SIGKILL):
                for process_id in process_ids:
                    os.kill(process_id, signal_number)
                time.sleep(0.5)
        (directory / "manifest.json").write_text(json.dumps(manifest))
        with tarfile.open(output_directory / archive_name, "w:xz") as archive:
            for item in [directory / "manifest.json", *directory.glob("backup"),
                         *directory.glob("node-*/data")]:
                archive.add(item, item.relative_to(directory),
                            filter=lambda info: None if re.search("/(LOG|reserve)", info.name)
                            else info)


if __name__ == "__main__":
    main(write_data, "cluster.tar.xz")
