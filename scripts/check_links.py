#!/usr/bin/env python3
"""Fails if a relative link in a Markdown file of the repository has no target file or heading."""

import re
import subprocess
import sys
from pathlib import Path


def read_prose(path: Path) -> str:
    return re.sub(r"(?ms)^```.*?^```", "", path.read_text())


def list_anchors(path: Path) -> set[str]:
    headings = re.findall(r"(?m)^#+ (.+)", read_prose(path))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_links(path: Path) -> list[str]:
    broken_links = []
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(path)):
        file_name, _, anchor = link.partition("#")
        target = path.parent / file_name if file_name else path
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(f"{path}: broken link {link}")
    return broken_links


if __name__ == "__main__":
    names = subprocess.check_output(["git", "ls-files", "*.md"], text=True).splitlines()
    sys.exit("\n".join(line for name in names for line in find_broken_links(Path(name))) or None)
