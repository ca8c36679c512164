"""A primary, its archive and a standby. PYTEST_DONT_REWRITE, since tests import it first."""

import contextlib

import pytest
import tandemkv

from archive_support import Archive, run_minio, wait_for_condition
from archive_times import parse_cuts
from cluster_fixtures import run_cluster


@pytest.fixture
def primary(request):
    options = getattr(request, "param", [])
    with run_cluster(*["--nodes=3"] * ("--nodes=1" not in options), "--shards=4",
                     *options) as cluster:
        yield cluster


@pytest.fixture
def standby():
    with run_cluster("--nodes=3", "--shards=3") as cluster:
        yield cluster


@pytest.fixture
def archive(request, primary, tmp_path):
    with contextlib.ExitStack() as stack:
        location = ()
        if getattr(request, "param", "file") == "s3":
            location = ("s3://bucket/game", stack.enter_context(run_minio(tmp_path / "minio")))
        yield stack.enter_context(Archive(primary, tmp_path, *location))


@contextlib.contextmanager
def open_session(cluster):
    with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
        yield client.open_session()


def wait_for_standby(standby, cut):
    def has_reached_cut():
        status = standby.run_client_command("standby", "status")
        return status.startswith("3 shards: standby, following") and \
            parse_cuts(status)[0][1] >= int(cut.removeprefix("cut:"))

    wait_for_condition(has_reached_cut)


def promote_standby(archive, standby, *options):
    """Returns the cut."""
    output = archive.run_command("standby", "promote", archive.url, "--config", standby.config_path,
                                 *options).stdout
    return f"cut:{parse_cuts(output)[0][1]}"


def get_promotion_error(archive, standby, *options):
    return archive.get_error("standby", "promote", archive.url, "--config", standby.config_path,
                             *options)


without_history = pytest.mark.parametrize("primary", [[
    "--set=settings.history_bytes=0", "--set=settings.checkpoint_wal_bytes=2MiB",
    "--set=settings.retained_log_bytes=1MiB"]], indirect=True)
