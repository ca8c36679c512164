"""Writes data/stale-bounds.tar.xz: three nodes whose sets keep parts of removed members.

Usage: make_stale_bounds.py RELEASE_DIRECTORY, after `scripts/build-release 3fa47af` for it.
"""

import importlib
import os
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

SECRET = "q8Zk3Vw1Lr7Xp0Ty5Bn2cF6hJ9mD4sGa"
KEPT_MEMBERS = [f"{group}:{name}" for group in range(10) for name in " ~"]


def write_data(config_path):
    tandemkv = importlib.import_module("tandemkv")
    # Neighbors share the secret, so the bounds between their nodes contain it.
    members = [f"{group}:{SECRET}:{number:03}" for group in range(10) for number in range(300)]
    with tandemkv.Client(config_path) as client:
        session = client.open_session()
        for rank, member in enumerate(sorted(members + KEPT_MEMBERS)):
            session.execute_request(tandemkv.Request().add_member("guild", "names", member)
                                    .set_score("guild", "equal", member, 1)
                                    .set_score("guild", "ranked", member, rank - 1500))
        for member in members:
            request = tandemkv.Request()
            for field in ("names", "equal", "ranked"):
                request.remove_member("guild", field, member)
            session.execute_request(request)


def main():
    release_directory = Path(sys.argv[1]).resolve()
    program = release_directory / "build/bin/tandemkv"
    os.environ["TANDEMKV_LIBRARY"] = str(release_directory / "build/lib/libtandemkv.so")
    sys.path.insert(0, str(release_directory / "clients/python"))
    with tempfile.TemporaryDirectory() as path:
        directory = Path(path)
        os.environ["TANDEMKV_RUNTIME_DIRECTORY"] = str(directory / "runtime")
        subprocess.run([program, "cluster", "start", "--data-directory", directory, "--nodes=3",
                        f"--base-port={os.environ.get('BASE_PORT', 17400)}", "--shards=1",
                        "--set=name=released", "--set=settings.wal_segment_bytes=1MiB",
                        "--set=settings.history_bytes=0", "--set=settings.retained_log_bytes=1MiB",
                        "--set=settings.checkpoint_wal_bytes=2MiB"], check=True)
        try:
            write_data(directory / "cluster.toml")
        finally:
            subprocess.run([program, "cluster", "stop", "--data-directory", directory], check=True)
        with tarfile.open(Path(__file__).parent / "data/stale-bounds.tar.xz", "w:xz") as archive:
            for item in directory.glob("node-*/data"):
                archive.add(item, item.relative_to(directory),
                            filter=lambda info: None if "/reserve" in info.name else info)


if __name__ == "__main__":
    main()
