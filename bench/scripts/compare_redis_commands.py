#!/usr/bin/env python3
"""Times scripts, collections and scans on the gateway and on redis-server, and prints a table.

Redis syncs each write to one disk, and the cluster to a majority. A cell has the median commands/s
of the gateway and of Redis, in alternating runs.
"""

import argparse
import csv
import re
import statistics
import subprocess
import tempfile

import harness
from time_gateway import start_gateway

LARGE_ITEM_COUNT = 500000
INCREMENT = "if(redis.call('exists',KEYS[1])==1)then(redis.call)('incr',KEYS[1])end"
RATE_LIMIT = ("redis.call('set',KEYS[1],0,'EX',60,'NX')"
              "return{redis.call('incr',KEYS[1]),redis.call('pttl',KEYS[1])}")
# Each has the commands per run on one connection. N is a random number, and @ a size.
WORKLOADS = (
    ("zadd z:@ N member", 300), ("zrank z:@ member", 600), ("zrevrange z:@ 0 99 withscores", 300),
    ("sismember s:@ N", 600), ("lrange l:@ -100 -1", 300), ("rpush l:large a", 300),
    ("lpop l:large", 300), ("sadd s:large N", 300), ("spop s:large", 100), ("zscan z:@ 0", 200),
    ("publish channel:N a", 300), ("eval return(1) 0", 1000),
    (f"eval {INCREMENT} 1 counter", 100), (f"eval {RATE_LIMIT} 1 limit:N", 200),
    ("scan 0 count 1000", 20),
)


def measure_rate(port: int, connection_count: int, command_count: int, command: str) -> float:
    words = re.sub(r"\bN\b", "__rand_int__", command).split()
    output = harness.run_command(["redis-benchmark", "-h", "127.0.0.1", "-p", port, "--csv", "-r",
                                  10**9, "-c", connection_count, "-n", command_count, *words])
    return float(next(csv.DictReader(output.splitlines()))["rps"])


def load_data(port: int) -> None:
    measure_rate(port, 1, 1, "set counter 0")
    for size, item_count in (("small", 100), ("large", LARGE_ITEM_COUNT)):
        for command, item in (("zadd z", " N N"), ("sadd s", " N"), ("rpush l", " N")):
            measure_rate(port, 1, item_count // 100, f"{command}:{size}{item * 100}")


def format_cell(ports: list[int], connection_count: int, command_count: int, command: str) -> str:
    runs = [[measure_rate(port, connection_count, command_count, command) for port in ports]
            for _ in range(3)]
    return " / ".join(f"{statistics.median(rates):,.0f}" for rates in zip(*runs))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    harness.add_cluster_options(parser)
    parser.add_argument("--filter", default="", help="a regular expression for the commands")
    options = parser.parse_args()
    redis_port = options.base_port + 199
    with (start_gateway(options) as gateway,
          tempfile.TemporaryDirectory(dir=options.temporary_directory) as directory,
          subprocess.Popen(["redis-server", "--bind", "127.0.0.1", "--port", str(redis_port),
                            "--save", "", "--appendonly", "yes", "--appendfsync", "always"],
                           cwd=directory, stdout=subprocess.PIPE, text=True) as redis):
        try:
            if not any("Ready to accept" in line for line in redis.stdout or ()):
                raise RuntimeError(f"redis-server did not start on port {redis_port}")
            ports = [gateway.port, redis_port]
            for port in ports:
                load_data(port)
            print("| Command | 1 connection | 50 connections |\n|---|---|---|")
            for template, count in WORKLOADS:
                for command in sorted({template.replace("@", size) for size in ("small", "large")}):
                    if re.search(options.filter, command):
                        print(f"| `{command}` | {format_cell(ports, 1, count, command)} |",
                              f"{format_cell(ports, 50, 15 * count, command)} |", flush=True)
        finally:
            redis.kill()
    return 0


if __name__ == "__main__":
    harness.run_main(main)
