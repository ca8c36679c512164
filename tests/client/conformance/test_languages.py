"""Runs the programs of checks/, for what the driver protocol cannot express."""

import ctypes
import struct
import subprocess
from pathlib import Path

import pytest
from cluster_fixtures import BIN_DIRECTORY
from driver import CONSTANTS, build_program, select_languages
from interface import BATCH_VERSION

SOURCES = {"mono": "Checks.cs", "dotnet": "Checks.cs", "go": "checks.go", "java": "Checks.java",
           "node": "checks.js"}
# Go has no future: only a call of Wait can receive an error.
DELIVERY_SOURCES = {"mono": "Delivery.cs", "dotnet": "Delivery.cs", "java": "Delivery.java",
                    "node": "delivery.js"}


@pytest.mark.parametrize("language", sorted(SOURCES.keys() & select_languages("mono go java node")))
def test_language_specific_behavior(language, make_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("GO_BUILD_OPTIONS", "-race")
    command = build_program(language, Path(__file__).parent / "checks" / SOURCES[language],
                            BIN_DIRECTORY, tmp_path)
    cluster = make_cluster("--nodes", "1", "--shards", "2")
    assert subprocess.check_output([*command, cluster.config_path], text=True,
                                   timeout=120) == "passed\n"


@pytest.mark.parametrize("language",
                         sorted(DELIVERY_SOURCES.keys() & select_languages("mono java node")))
def test_only_a_received_error_delivers_an_interruption(language, make_cluster, tmp_path):
    command = build_program(language, Path(__file__).parent / "checks" / DELIVERY_SOURCES[language],
                            BIN_DIRECTORY, tmp_path)
    cluster = make_cluster("--nodes", "1", "--shards", "1", "--tls")
    assert subprocess.check_output(
        [*command, cluster.config_path, cluster.directory / "credentials/reader"], text=True,
        timeout=120) == "passed\n"


def encode_command(name, call_id=0, target_id=0, options=b"", data=b""):
    return b"".join([struct.pack("<4q", CONSTANTS["CommandKind"].get(name, 99), call_id, target_id,
                                 len(options)), options, struct.pack("<q", len(data)), data])


def test_batch_interface_refuses_malformed_commands(make_cluster):
    config_path = make_cluster("--nodes", "1", "--shards", "2").config_path
    library = ctypes.CDLL(BIN_DIRECTORY.parent / "lib/libtandemkv.so")
    library.tandemkv_create_batch_client.restype = ctypes.c_uint64
    library.tandemkv_submit_batch.restype = ctypes.c_bool
    library.tandemkv_get_last_error_message.restype = ctypes.c_char_p
    assert library.tandemkv_create_batch_client(BATCH_VERSION + 1) == 0
    assert b"batch version" in library.tandemkv_get_last_error_message()
    client = ctypes.c_uint64(library.tandemkv_create_batch_client(BATCH_VERSION))

    def submit_batch(batch):
        return library.tandemkv_submit_batch(client, batch, ctypes.c_size_t(len(batch)))

    def take_event_header():
        data = ctypes.c_void_p()
        assert library.tandemkv_take_batch(client, 60_000, ctypes.byref(data)) > 0
        return struct.unpack("<4q", ctypes.string_at(data, 32))

    assert not submit_batch(encode_command("open_session", target_id=1))
    assert submit_batch(encode_command("open_client", 7, data=bytes(config_path)))
    assert take_event_header() == (CONSTANTS["EventKind"]["reply"], 7, 0, 0)
    assert submit_batch(encode_command("open_session", target_id=1))
    operation = struct.pack("<2q", CONSTANTS["OperationKind"]["get"], 1) + b"k" + bytes(40)
    command = encode_command("strong_request", 8, 1, data=operation)
    for batch in [
            *(command[:size] for size in range(1, len(command))),
            *(encode_command("strong_request", 8, 1, data=operation[:size])
              for size in range(1, len(operation))),
            encode_command("strong_request", 8, 1, struct.pack("<3q", 99, 0, 0), operation),
            encode_command("strong_request", 8, 1, data=struct.pack("<2q", 32, -1)),
            encode_command("unknown"), encode_command("open_client", 8),
            encode_command("open_session", target_id=1)]:
        assert not submit_batch(batch), batch
        assert library.tandemkv_get_last_error_message() == b"command 0 of the batch is malformed"
    assert submit_batch(command)
    assert take_event_header() == (CONSTANTS["EventKind"]["reply"], 8, 0, 0)
    library.tandemkv_free_batch_client(client)
    assert submit_batch(command)
