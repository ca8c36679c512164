"""A reader of the log that stops must not stop the node."""

import contextlib
import os
import signal
import subprocess
import time

from cluster_fixtures import BIN_DIRECTORY, run_cluster


def test_node_serves_and_stops_while_its_log_is_not_read():
    with run_cluster("--nodes", "1", "--shards", "4") as cluster:
        cluster.signal_nodes(signal.SIGKILL)
        read_end, write_end = os.pipe()
        os.set_blocking(write_end, False)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(write_end, b"x")
        os.set_blocking(write_end, True)
        with subprocess.Popen(
                [BIN_DIRECTORY / "tandemkv", "server", "--config", cluster.config_path,
                 "--node-id", "1", "--data-directory", cluster.directory / "node-1" / "data"],
                stdout=write_end, env=cluster.environment) as node:
            try:
                deadline = time.monotonic() + 60
                while True:
                    with contextlib.suppress(subprocess.CalledProcessError):
                        cluster.run_client_command("set", "key", "field", "value")
                        break
                    assert time.monotonic() < deadline, "the node does not serve"
                assert cluster.run_client_command("get", "key", "field") == "value\n"
                node.terminate()
                assert node.wait(timeout=60) == 0
            finally:
                node.kill()
                os.close(read_end)
                os.close(write_end)
