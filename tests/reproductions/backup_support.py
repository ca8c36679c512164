"""Additions to report_support: a reader for backup files, and clusters that start on release 0.1.0.

RELEASE_DIRECTORY names a built checkout of release 0.1.0.
"""

import report_support
from pathlib import Path
import os
import struct
import subprocess
import sys
from report_support import BUILD_DIRECTORY

RELEASE_DIRECTORY = Path(os.environ.get("RELEASE_DIRECTORY", "release")).resolve()
RELEASE_BINARY = RELEASE_DIRECTORY / "build/bin/tandemkv"
SET, APPEND, DELETE_RECORD, EXPIRE_AT = 16, 19, 20, 21


def decode_varint(data, offset):
    value = shift = 0
    while True:
        byte = data[offset]
        value, shift, offset = value | (byte & 127) << shift, shift + 7, offset + 1
        if byte < 128:
            return value, offset


def decode_bytes(data, offset):
    size, offset = decode_varint(data, offset)
    return data[offset:offset + size], offset + size


def read_backup(path):
    """Returns {key: [fields, deadline_ms]}. A list field is (capacity, elements)."""
    records = {}
    with open(path, "rb") as file:
        file.read(18)
        while (payload := file.read(struct.unpack("<QQ", file.read(16))[0]))[:1] == b"o":
            offset = 1
            while offset < len(payload):
                kind, offset = decode_varint(payload, offset)
                key, offset = decode_bytes(payload, offset)
                field, offset = decode_bytes(payload, offset)
                value, offset = decode_bytes(payload, offset)
                integer, offset = decode_varint(payload, offset)
                integer = integer >> 1 ^ -(integer & 1)
                _, offset = decode_varint(payload, offset)
                if kind == DELETE_RECORD:
                    assert key not in records, f"key {key} occurs twice in {path}"
                    records[key] = [{}, 0]
                elif kind == SET:
                    records[key][0][field] = value
                elif kind == APPEND:
                    records[key][0].setdefault(field, (integer, []))[1].append(value)
                elif kind == EXPIRE_AT:
                    records[key][1] = integer
    return records


def select_release(is_old):
    """Selects the program that FaultCluster starts from now on."""
    report_support.BINARY = RELEASE_BINARY if is_old else BUILD_DIRECTORY / "bin/tandemkv"


def run_with_old_client(source, *arguments):
    """Runs the Python program source with the client library of release 0.1.0."""
    subprocess.run(
        [sys.executable, "-B", "-c", source, *map(str, arguments)],
        check=True,
        timeout=120,
        env={
            **os.environ,
            "TANDEMKV_LIBRARY": str(RELEASE_DIRECTORY / "build/lib/libtandemkv.so"),
            "PYTHONPATH": str(RELEASE_DIRECTORY / "clients/python"),
        },
    )
