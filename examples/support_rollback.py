#!/usr/bin/env python3
"""Returns one player to the state in a backup, while the cluster serves."""

import argparse
import base64
import json
import os
import pathlib
import subprocess
import sys


def run_tandemkv(config: str, *arguments: str) -> bytes:
    return subprocess.run(["tandemkv", *arguments, "--config", config], stdout=subprocess.PIPE,
                          check=True).stdout


def list_key_prefixes(player_key: str) -> list[str]:
    """Each ends with the separator, or player 42 would include player 420."""
    return [f"{{{player_key}}}:", f"{player_key}:"]


def export_player(config: str, player_key: str, *options: str) -> dict[bytes, dict]:
    """Return the player's records by key, from the cluster or as options say."""
    records = {}
    key_prefixes = tuple(map(os.fsencode, list_key_prefixes(player_key)))
    for export_prefix in (player_key, f"{{{player_key}}}:"):
        lines = run_tandemkv(config, "export", "--prefix", export_prefix, *options).splitlines()
        for record in map(json.loads, lines):
            key = record["key"]
            key_bytes = key.encode() if isinstance(key, str) else base64.b64decode(key["base64"])
            if key_bytes == os.fsencode(player_key) or key_bytes.startswith(key_prefixes):
                records[key_bytes] = record
    return records


def save_player(config: str, player_key: str, backup: list[str], path: pathlib.Path) -> None:
    """Create path, with which `tandemkv import` undoes the rollback."""
    saved_records = export_player(config, player_key, *(f"--backup={part}" for part in backup))
    # A line without fields deletes a record that the rollback creates, which may hold an item.
    records = {key_bytes: {"key": record["key"], "fields": {}}
               for key_bytes, record in saved_records.items()} | export_player(config, player_key)
    with path.open("x") as file:
        file.writelines(json.dumps(record) + "\n" for record in records.values())
        file.flush()
        os.fsync(file.fileno())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", help="node addresses, or the configuration file")
    parser.add_argument("player")
    parser.add_argument("backup", nargs="+", help="backup file, or all of its parts")
    parser.add_argument("--apply", metavar="FILE", type=pathlib.Path, dest="saved_path",
                        help="save the present records to FILE, and then roll back")
    arguments = parser.parse_args()
    player_key = f"player:{arguments.player}"
    command = ["restore", *arguments.backup, "--key", player_key,
               *(f"--prefix={prefix}" for prefix in list_key_prefixes(player_key))]
    output = run_tandemkv(arguments.config, *command, "--dry-run")
    if arguments.saved_path:
        save_player(arguments.config, player_key, arguments.backup, arguments.saved_path)
        output = run_tandemkv(arguments.config, *command)
    sys.stdout.buffer.write(output)


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as failure:
        sys.exit(failure.returncode)  # tandemkv has printed the cause.
    except OSError as failure:
        sys.exit(f"support_rollback: {failure}")
