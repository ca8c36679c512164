#!/usr/bin/env python3
"""Fails if a directory of src/ includes a later layer, or if modules include each other in a cycle.

Only MIGRATION_CALLERS may include src/migration/, which keeps old formats off the request path.
A module is a header with the source file of the same name. Usage: check_includes.py [ROOT]
"""

import graphlib
import re
import sys
from pathlib import Path

# They open stored data or run in the background.
MIGRATION_CALLERS = {
    "backup/backup_reader",
    "node/admin/map_controller",
    "node/identity_poll",
    "node/node",
    "node/node_identity",
    "server/server",
    "shard/recovery/replay",
    "store/posix/store_opening",
    "store/tables/catalog_log",
}


def read_layers(root: Path) -> list[str]:
    """Returns the directories of src/ in the order in which the build adds them."""
    return re.findall(r"\bsrc/(\w+)", (root / "CMakeLists.txt").read_text())


def find_violations(root: Path) -> list[str]:
    layers = read_layers(root)
    source_directory = root / "src"
    violations = []
    graph: dict[str, set[str]] = {}
    for path in sorted([*source_directory.rglob("*.h"), *source_directory.rglob("*.cc")]):
        name = path.relative_to(source_directory)
        module = str(name.with_suffix(""))
        for header in map(Path, re.findall(r'^#include "(.+)"', path.read_text(), re.MULTILINE)):
            if header.parts[0] == "tandemkv":
                continue
            if header.parts[0] == "migration" != name.parts[0]:
                if module not in MIGRATION_CALLERS or name.suffix != ".cc":
                    violations.append(f"src/{name} includes {header}, but is no migration caller")
            elif header.parts[0] not in layers[:layers.index(name.parts[0]) + 1]:
                violations.append(f"src/{name} includes {header}, which is not in an earlier layer")
            graph.setdefault(module, set()).update({str(header.with_suffix(""))} - {module})
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as error:
        violations.append("include cycle: " + " -> ".join(reversed(error.args[1])))
    return violations


if __name__ == "__main__":
    root_directory = Path(sys.argv[1]) if len(sys.argv) > 1 else Path(__file__).parent.parent
    sys.exit("\n".join(find_violations(root_directory)) or 0)
