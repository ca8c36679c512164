import contextlib
import dataclasses
import re
import subprocess
import urllib.request

from cluster_fixtures import BIN_DIRECTORY


@dataclasses.dataclass
class Gateway:
    process: subprocess.Popen
    port: int


@contextlib.contextmanager
def start_gateway(cluster, *options, port=0, expected_status=0, at_least_once=True,
                  program=BIN_DIRECTORY / "tandemkv"):
    """Runs a gateway, then sends it SIGTERM and checks its exit status."""
    options += ("--at-least-once",) if at_least_once else ()
    timeout_options = [word for name in ("--timeout-ms", "--script-timeout-ms")
                       if name not in options for word in (name, "20000")]
    with subprocess.Popen([program, "gateway", "--config", cluster.config_path,
                           "--port", str(port), *timeout_options, *options],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        try:
            line = process.stdout.readline()
            match = re.search(r"listens on 127.0.0.1:(\d+)", line)
            assert match, line
            yield Gateway(process, int(match[1]))
        finally:
            process.terminate()
            print(process.stdout.read())
    assert process.returncode == expected_status


def count_requests(metrics_address):
    """Returns the number of requests that the gateway with metrics_address has finished."""
    with urllib.request.urlopen(f"http://{metrics_address}/metrics") as page:
        return sum(map(int, re.findall(rb"client_request_seconds_count\S* (\d+)", page.read())))
