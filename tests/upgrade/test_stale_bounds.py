"""The erasure of members from sets that release 0.3.3 has written; see make_stale_bounds.py."""

import pathlib
import tarfile

from make_stale_bounds import KEPT_MEMBERS, SECRET
from manual_cluster import prepare_cluster
from tandemkv import Client, Request


def test_purge_leaves_no_removed_member():
    with prepare_cluster(shard_count=1, name="released") as cluster:
        with tarfile.open(pathlib.Path(__file__).parent / "data/stale-bounds.tar.xz") as archive:
            archive.extractall(cluster.directory)
        cluster.add_setting('checkpoint_interval = "1s"')
        cluster.spawn_nodes(1, 2, 3)
        cluster.add_cluster_id()
        cluster.wait_until_healthy()
        cluster.run_client_command("config", "set", "settings.client_expiry=1s")
        expected_records = cluster.run_client_command("export")

        cluster.run_client_command("purge")

        assert cluster.run_client_command("export") == expected_records
        with Client(cluster.config_path, default_timeout=30) as client:
            session = client.open_session()
            for field in ("names", "equal", "ranked"):
                for rank, member in enumerate(KEPT_MEMBERS):
                    reply = session.execute_request(Request().get_rank("guild", field, member))
                    assert reply.results[0].get_integer() == rank
        cluster.kill_nodes(1, 2, 3)
        # LZ4 stores the first occurrence of random bytes as literals.
        assert [path for path in cluster.directory.rglob("*") if path.is_file() and any(
            SECRET[start:start + 8].encode() in path.read_bytes() for start in (0, 8, 16))] == []
