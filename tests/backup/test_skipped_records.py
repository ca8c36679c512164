"""Backups and scans whose reads pass over deleted records, or those of a split's other half."""

import json
import random

import pytest

from cluster_fixtures import run_cluster
from test_transfers import export_lines, get_output


@pytest.mark.parametrize("command", [["delete-prefix", "m{guild}:"], ["shard", "split", "--to=4"]])
def test_export_and_scan_have_every_record_beside_skipped_ones(command):
    generator = random.Random(1)
    sizes = {f"m{{guild}}:{number}": 10000 for number in range(500)}
    # Whichever shard has the last of these, it fills a chunk directly before the skipped records.
    sizes |= {f"l:{number}": 300000 for number in range(16)}
    sizes |= {f"{letter}:{number}": 1000 for letter in "az" for number in range(500)}
    records = {key: {"save": generator.randbytes(size // 2).hex()} for key, size in sizes.items()}
    with run_cluster("--nodes=3", "--shards=1") as cluster:
        get_output(cluster, "import", input_bytes="\n".join(
            json.dumps({"key": key, "fields": fields}) for key, fields in records.items()).encode())
        export_lines(cluster)  # Its marker writes the records to the store.
        get_output(cluster, *command)
        if command[0] == "delete-prefix":
            records = {key: fields for key, fields in records.items() if key[0] != "m"}
        assert {record["key"]: record["fields"]
                for record in map(json.loads, export_lines(cluster))} == records
        assert sorted(get_output(cluster, "scan").decode().split()) == sorted(records)
