"""Writes data/COMMIT-archive.tar.xz with the programs of the previous release.

Usage: make_archived_cluster.py, with TANDEMKV_BIN_DIRECTORY set and tests/support in PYTHONPATH.
The file has the data directories of a split cluster and of its standby, the archive, a backup, and
manifest.json with the rounds of each account.
"""

import json
import tarfile
import tempfile
from pathlib import Path

import conftest  # noqa: F401 (It extends sys.path.)
from archive_support import Archive
from load_process import LoadProcess, make_client_environment
from manual_cluster import prepare_cluster
from previous_release import OLD_PROGRAM, PREVIOUS_RELEASE, RELEASE_DIRECTORY, wait_for_standby


def write_data(primary, standby, archive):
    for cluster in (primary, standby):
        cluster.program = OLD_PROGRAM
        cluster.create_cluster(1, 2, 3)
    archive.start_archiver()
    applier = archive.start_applier(standby)
    with LoadProcess(make_client_environment(RELEASE_DIRECTORY, RELEASE_DIRECTORY / "build"),
                     primary.config_path, [f"player:{index},bank:{index}" for index in range(2)],
                     primary.directory / "rounds") as load:
        load.wait_for_rounds(10)
        primary.run_client_command("shard", "split", "--to", "3")
        load.wait_for_rounds(10)
        load.finish_load()
    primary.run_client_command("backup", primary.directory / "backup")
    wait_for_standby(archive, standby)
    assert applier.poll() is None
    archive.kill_archivers()
    for cluster in (primary, standby):
        cluster.kill_nodes(1, 2, 3)
    return {"rounds": load.count_rounds()}


def main():
    output_path = Path(__file__).parent / "data" / f"{PREVIOUS_RELEASE}-archive.tar.xz"
    with (tempfile.TemporaryDirectory() as path, prepare_cluster(shard_count=2) as primary,
          prepare_cluster(shard_count=2) as standby, Archive(primary, Path(path)) as archive,
          tarfile.open(output_path, "w:xz") as output):
        manifest_path = Path(path, "manifest.json")
        manifest_path.write_text(json.dumps(write_data(primary, standby, archive), indent=1))
        for item in (manifest_path, archive.path, primary.directory / "backup"):
            output.add(item, item.name)
        for name, cluster in (("primary", primary), ("standby", standby)):
            for item in cluster.directory.glob("node-*/data"):
                output.add(item, name / item.relative_to(cluster.directory),
                           filter=lambda info: None if info.name.endswith("/reserve") else info)


if __name__ == "__main__":
    main()
