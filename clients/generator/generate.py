#!/usr/bin/env python3
"""Writes the constants and builder functions of the C#, Go, Java and Node clients.

The files are committed, since Go installs from the repository.
"""

import argparse
import sys
from pathlib import Path

from languages import generate_dotnet, generate_go, generate_java, generate_node

CLIENTS_DIRECTORY = Path(__file__).parents[1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="fail if a file is out of date")
    options = parser.parse_args()
    files = generate_dotnet() | generate_go() | generate_java() | generate_node()
    for name, text in files.items():
        path = CLIENTS_DIRECTORY / name
        if not options.check:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text)
        elif not path.exists() or path.read_text() != text:
            sys.exit(f"clients/{name} is out of date; run clients/generator/generate.py")


if __name__ == "__main__":
    main()
