#!/usr/bin/env python3
"""Times pipelines of increments on one gateway connection, and prints a Markdown table.

Each cell has the median milliseconds per pipeline of each run. The runs alternate between the
builds, and every reply is checked. A build that has --merge-writes runs with it.
"""

import contextlib
import itertools
import secrets
import socket
import statistics
import time

import harness
import time_gateway

# The commands of one write, and their replies, for a record, an idempotency key and a new value.
FORMS = {
    "Plain": ("HINCRBY {record} n 1\r\n", ":{value}\r\n"),
    "`APPLY ID`": ("APPLY ID {key} HINCRBY {record} n 1\r\n", ":{value}\r\n"),
    "`MULTI` with a key": ("MULTI\r\nAPPLY ID {key}\r\nHINCRBY {record} n 1\r\nEXEC\r\n",
                           "+OK\r\n+QUEUED\r\n+QUEUED\r\n*2\r\n*0\r\n:{value}\r\n"),
}


def time_pipeline(connection: socket.socket, form: str, write_count: int,
                  record_count: int) -> float:
    """Returns the milliseconds of one pipeline on new records."""
    prefix = secrets.token_hex(8)
    commands, expected_replies = ("".join(
        text.format(record=f"{prefix}:{index % record_count}", value=index // record_count + 1,
                    key=f"{{{prefix}:{index % record_count}}}:{index}")
        for index in range(write_count)).encode() for text in FORMS[form])
    with connection.makefile("rb") as reader:
        start_time = time.perf_counter()
        connection.sendall(commands)
        replies = reader.read(len(expected_replies))
        duration = time.perf_counter() - start_time
    if replies != expected_replies:
        raise RuntimeError(f"expected {expected_replies[:200]!r}, got {replies[:200]!r}")
    return duration * 1000


def main() -> int:
    parser = time_gateway.make_parser(__doc__, run_count=3)
    parser.add_argument("--writes", type=int, default=200, help="per pipeline")
    parser.add_argument("--pipelines", type=int, default=9, help="per run")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        connections = [
            stack.enter_context(socket.create_connection(("127.0.0.1", gateway.port), 60))
            for gateway in time_gateway.start_gateways(stack, options, "--merge-writes")]
        print("| Form | Records |",
              " | ".join(map(str, [*options.compare, options.bin_directory])), "| Speedups |")
        print("|---" * (len(connections) + 3) + "|")
        for form, record_count in itertools.product(FORMS, (1, options.writes)):
            runs = [[statistics.median(time_pipeline(connection, form, options.writes, record_count)
                                       for _ in range(options.pipelines))
                     for connection in connections] for _ in range(options.runs)]
            columns = [*zip(*runs), [run[0] / run[-1] for run in runs]]
            cells = [", ".join(f"{number:.1f}" for number in column) for column in columns]
            print(f"| {form} | {record_count} |", " | ".join(cells), "|", flush=True)
    return 0


if __name__ == "__main__":
    harness.run_main(main)
