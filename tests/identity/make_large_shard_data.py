"""Like make_release_data.py, but writes large-shard.tar.xz: a sole node with a shard of 20 MB."""

import random
from pathlib import Path
from typing import Any

from make_release_data import main


def list_account_writes() -> list[tuple[str, dict[str, str]]]:
    """Returns each key with the fields to set. Without fields, the record is deleted."""
    # The store cannot compress one save, but the archive compresses their repetition.
    save = "".join(chr(33 + byte % 90) for byte in random.Random(1).randbytes(20000))
    writes = [(f"account:{index * 7 % 1100}", {"save": f"{index}{save}", "level": "1"})
              for index in range(1100)]
    for index in range(600):
        changes: list[dict[str, str]] = [{}, {"level": "2"}, {"save": f"new {index}{save}"}]
        writes.append((f"account:{index * 13 % 1100}", changes[index % 3]))
    return writes


def write_large_shard(tandemkv: Any, _program: Path, directory: Path) -> dict[str, Any]:
    with tandemkv.Client(directory / "cluster.toml") as client:
        session = client.open_session()
        for key, fields in list_account_writes():
            request = tandemkv.Request() if fields else tandemkv.Request().delete_record(key)
            for name, value in fields.items():
                request.set_field(key, name, value)
            session.execute_request(request)
    return {}


if __name__ == "__main__":
    main(write_large_shard, "large-shard.tar.xz",
         ["--nodes=1", "--shards=1", "--set=settings.checkpoint_wal_bytes=2MiB"])
