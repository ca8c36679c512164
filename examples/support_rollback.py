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


def save_player(config: str, player_key: str, path: pathlib.Path) -> None:
    """Create path with the present records of the player, for `tandemkv import`."""
    lines = run_tandemkv(config, "export", "--prefix", player_key).splitlines(keepends=True)
    player_bytes = os.fsencode(player_key)
    with path.open("xb") as file:
        for line in lines:
            key = json.loads(line)["key"]
            key_bytes = key.encode() if isinstance(key, str) else base64.b64decode(key["base64"])
            if key_bytes == player_bytes or key_bytes.startswith(player_bytes + b":"):
                file.write(line)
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
    command = ["restore", *arguments.backup, "--key", player_key, "--prefix", player_key + ":"]
    output = run_tandemkv(arguments.config, *command, "--dry-run")
    if arguments.saved_path:
        save_player(arguments.config, player_key, arguments.saved_path)
        output = run_tandemkv(arguments.config, *command)
    sys.stdout.buffer.write(output)


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as failure:
        sys.exit(failure.returncode)  # tandemkv has printed the cause.
    except OSError as failure:
        sys.exit(f"support_rollback: {failure}")
