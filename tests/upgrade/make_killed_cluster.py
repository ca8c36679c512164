"""Writes data/COMMIT.tar.xz with the programs of a released commit.

Usage: make_killed_cluster.py COMMIT RELEASE_DIRECTORY, after `scripts/build-release` with the same
arguments. The archive has the data directories of a cluster that was killed under load, a backup
that was taken under that load, and manifest.json with what the cluster had acknowledged.
"""

import ctypes
import ctypes.util
import importlib
import itertools
import json
import os
import re
import signal
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from load_process import LoadProcess, make_client_environment

SHARD_COUNT = 4
LOADED_SHARD_COUNT = 3  # The last shard gets no request that would flush its log.
WITNESS_VALUE = "only on witnesses"
CENTURY_SECONDS = 100 * 365 * 86400
# Later releases convert the records that the gateway of 0.1.0 wrote, and 0.2.0 has kept them.
RELEASES_WITH_VERSION_1_KEYS = ("701bbb9", "bd0ad7b")


def make_key(prefix, shard):
    hash_bytes = ctypes.CDLL(ctypes.util.find_library("xxhash")).XXH3_64bits
    hash_bytes.argtypes, hash_bytes.restype = (ctypes.c_char_p, ctypes.c_size_t), ctypes.c_uint64
    keys = (f"{prefix}:{number}" for number in itertools.count())
    return next(key for key in keys
                if (hash_bytes(key.encode(), len(key)) >> 32) * SHARD_COUNT >> 32 == shard)


def write_version_1_keys(tandemkv, session, label):
    keys = [f"payment:{label}:{shard}" for shard in range(LOADED_SHARD_COUNT)]
    for shard, key in enumerate(keys):
        record = f"idempotency:v1:{{{make_key('tag', shard)}}}:173e76a26bdfd5d4:{key}"
        session.execute_request(tandemkv.Request().set_field(record, "applied", 1)
                                .set_expiry(record, CENTURY_SECONDS))
    return keys


def signal_nodes(directory, signal_number):
    for pid_path in directory.glob("node-*/pid"):
        os.kill(int(pid_path.read_text()), signal_number)


def write_data(commit, program, environment, directory):
    tandemkv = importlib.import_module("tandemkv")
    config_path = directory / "cluster.toml"
    accounts = [f"{make_key(f'player:{index}', index % LOADED_SHARD_COUNT)},"
                f"{make_key(f'bank:{index}', (index + index // 3) % LOADED_SHARD_COUNT)}"
                for index in range(9)]
    manifest = {"witness_key": make_key("item", LOADED_SHARD_COUNT), "witness_value": WITNESS_VALUE}
    with (tandemkv.Client(config_path) as client,
          LoadProcess(environment, config_path, accounts, directory / "rounds") as load):
        def write_old_keys(label):
            return (write_version_1_keys(tandemkv, client.open_session(), label)
                    if commit in RELEASES_WITH_VERSION_1_KEYS else [])

        manifest["backup_old_keys"] = write_old_keys("checkpointed")
        load.wait_for_rounds(10)
        manifest["rounds_before_backup"] = load.count_rounds()
        subprocess.run([program, "backup", directory / "backup", "--config", config_path],
                       check=True)
        manifest["rounds_after_backup"] = load.count_rounds()
        manifest["old_keys"] = manifest["backup_old_keys"] + write_old_keys("logged")
        session = client.open_session()
        session.execute_request(tandemkv.Request().get_field(manifest["witness_key"], "owner"))
        load.wait_for_rounds(10)
        reply = session.execute_request(
            tandemkv.Request().set_field(manifest["witness_key"], "owner", WITNESS_VALUE))
        signal_nodes(directory, signal.SIGSTOP)  # A surviving node would start a failover.
        assert reply.used_fast_path and load.process.poll() is None
        load.process.kill()
        load.process.wait()
        manifest["rounds"] = load.count_rounds()
        signal_nodes(directory, signal.SIGKILL)
    return manifest


def check_witness_records(directory):
    """A log entry would be a second copy of the value in a node's WAL."""
    for wal_directory in directory.glob("node-*/data/wal"):
        count = sum(path.read_bytes().count(WITNESS_VALUE.encode())
                    for path in wal_directory.glob("*.wal"))
        assert count == 1, f"{wal_directory} has {count} copies of the write"


def main():
    commit, release_directory = sys.argv[1], Path(sys.argv[2]).resolve()
    program = release_directory / "build/bin/tandemkv"
    environment = make_client_environment(release_directory, release_directory / "build")
    os.environ["TANDEMKV_LIBRARY"] = environment["TANDEMKV_LIBRARY"]
    sys.path.insert(0, environment["PYTHONPATH"])
    with tempfile.TemporaryDirectory(dir="/dev/shm") as path:
        directory = Path(path)
        os.environ["TANDEMKV_RUNTIME_DIRECTORY"] = str(directory / "runtime")
        try:
            subprocess.run([program, "cluster", "start", "--data-directory", directory,
                            f"--base-port={os.environ.get('BASE_PORT', 17400)}", "--nodes=3",
                            f"--shards={SHARD_COUNT}", "--set=name=released",
                            "--set=settings.wal_segment_bytes=1MiB",
                            "--set=settings.batch_window=60s"], check=True)
            manifest = write_data(commit, program, environment, directory)
        except BaseException:
            signal_nodes(directory, signal.SIGKILL)
            raise
        check_witness_records(directory)
        (directory / "manifest.json").write_text(json.dumps(manifest, indent=1))
        with tarfile.open(Path(__file__).parent / "data" / f"{commit}.tar.xz", "w:xz") as archive:
            for item in [directory / "manifest.json", directory / "backup",
                         *directory.glob("node-*/data")]:
                archive.add(item, item.relative_to(directory),
                            filter=lambda info: None if re.search("/(LOG|reserve)", info.name)
                            else info)


if __name__ == "__main__":
    main()
