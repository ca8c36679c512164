"""Writes a cluster of release 0.1.0 with idempotency records, as make_release_data.py does."""

from pathlib import Path
from typing import Any

from make_release_data import CENTURY_SECONDS, main

KEYS = [f"payment:{index}" for index in range(200)]


def write_records(tandemkv: Any, program: Path, directory: Path) -> dict[str, Any]:
    with tandemkv.Client(directory / "cluster.toml") as client:
        for index, key in enumerate(KEYS):
            record = f"idempotency:v1:{{{index % 7}}}:173e76a26bdfd5d4:{key}"
            client.open_session().execute_request(tandemkv.Request().set_field(
                record, "applied", 1).set_expiry(record, CENTURY_SECONDS))
    return {}


if __name__ == "__main__":
    main(write_records, "idempotency.tar.xz")
