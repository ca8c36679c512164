"""Like make_release_data.py, but writes gateway.tar.xz, with the records of a gateway of 0.2.0."""

import subprocess
from pathlib import Path
from typing import Any

import redis  # type: ignore[import]
from make_release_data import CENTURY_SECONDS, PLAYER_KEYS, main, read_records

GATEWAY_PORT = 17410


def write_data(tandemkv: Any, program: Path, directory: Path) -> dict[str, Any]:
    def run_command(*arguments: str | Path) -> str:
        return subprocess.check_output([program, *arguments, config_option], text=True)

    config_option = f"--config={directory / 'cluster.toml'}"
    for label in ("first", "second"):
        with subprocess.Popen([program, "gateway", f"--port={GATEWAY_PORT}", config_option],
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as gateway:
            assert gateway.stdout and b"listens" in gateway.stdout.readline()
            client = redis.Redis("127.0.0.1", GATEWAY_PORT)
            for key in PLAYER_KEYS * 5:
                client.hincrby(key, label, 1)
            client.execute_command("APPLY", "ID", label, "PX", CENTURY_SECONDS * 1000,
                                   "INCREMENT", PLAYER_KEYS[0], "coins", 30)
            gateway.kill()
        gateway_keys = run_command("scan", "tandemkv:gateway:v1:").split()
        with tandemkv.Client(directory / "cluster.toml") as native_client:
            session = native_client.open_session()
            # They would otherwise expire by themselves before a test opens the data.
            for key in gateway_keys:
                session.execute_request(tandemkv.Request().set_expiry(key, CENTURY_SECONDS))
            records = read_records(tandemkv, session, PLAYER_KEYS)
    run_command("backup", directory / "backup")
    # Only the WAL has this record.
    gateway_keys.append("tandemkv:gateway:v1:host:127.0.0.2")
    run_command("set", gateway_keys[-1], "h:1", "header")
    return {"cluster": records, "gateway_keys": gateway_keys}


if __name__ == "__main__":
    main(write_data, "gateway.tar.xz")
