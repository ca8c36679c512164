import contextlib
import time
import urllib.error
import urllib.request

import redis

from cluster_fixtures import BIN_DIRECTORY, reserve_ports
from gateway_process import start_gateway


def wait_until(condition, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def fetch_page(address, path):
    """Returns the HTTP status and the text."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{address}{path}", timeout=30) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def parse_metrics(text):
    samples = (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    return {name.removeprefix("tandemkv_"): float(value) for name, value in samples}


def fetch_metrics(address):
    return parse_metrics(fetch_page(address, "/metrics")[1])


def read_logs(cluster):
    return "".join(path.read_text() for path in cluster.directory.glob("node-*/log"))


def restart_with_disk_faults(cluster, node_id, **variables):
    """variables are those of tests/faults/disk_stall.c."""
    environment = cluster.environment
    library_path = BIN_DIRECTORY.parent / "test_bin" / "libdisk_stall.so"
    cluster.environment = {**environment, **variables, "LD_PRELOAD": str(library_path)}
    cluster.restart_node(node_id)
    cluster.environment = environment


def enable_metrics(cluster):
    """Restarts the nodes with metrics addresses, and returns those in the order of the node ids."""
    node_count = len(list(cluster.directory.glob("node-*")))
    first_port = reserve_ports(node_count)
    addresses = [f"127.0.0.1:{first_port + index}" for index in range(node_count)]
    text = cluster.config_path.read_text()
    for node_id, address in enumerate(addresses, 1):
        line = f"\nid = {node_id}\n"
        text = text.replace(line, f'{line}metrics_address = "{address}"\n')
    cluster.run_tandemkv("cluster", "stop", "--data-directory", cluster.directory)
    cluster.config_path.write_text(text)
    cluster.start_nodes()
    return addresses


@contextlib.contextmanager
def start_monitored_gateway(cluster):
    metrics_address = f"127.0.0.1:{reserve_ports(1)}"
    with start_gateway(cluster, "--metrics-address", metrics_address) as gateway:
        gateway.metrics_address = metrics_address
        yield gateway


def connect_redis(gateway, credentials):
    return redis.Redis("localhost", gateway.port, ssl=True, ssl_ca_certs=credentials / "ca.crt",
                       ssl_certfile=credentials / "tls.crt", ssl_keyfile=credentials / "tls.key")
