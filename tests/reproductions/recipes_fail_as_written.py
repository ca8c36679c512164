"""Two documented builder functions are missing in Python, and two recipes fail as written.

Promises: docs/client-api.md, Python, which lists the differences from C++ and names no missing
builder function. docs/data-model.md, Recipes.

Steps and results:
1. Call every builder function in the table of docs/client-api.md on a Python Request.
Got: `set_integer` and `add_operations` do not exist.
2. If the recipe "Read, modify, write" mentions no absent version, follow it on a new record, where
"an absent field counts as 0". Got: `require_equal` is false for "0" and for "", so "start again"
never ends.
3. If the recipe "Login lock" mentions no tag, take the lock `login:N` and guard a causal write to
`player:N`.
Got: InvalidArgument for each player whose lock is on another shard.

Expected: all work. --control skips step 1, creates the version first, and tags the lock's key.
"""

import re
import sys

from report_support import (
    PROJECT_DIRECTORY,
    Client,
    FaultCluster,
    Request,
    TandemKVError,
    count_outcomes,
    report_result,
    try_request,
)

IS_CONTROL = "--control" in sys.argv
client_page = (PROJECT_DIRECTORY / "docs/client-api.md").read_text()
recipes = dict(
    re.findall(
        r"^\| ([^|]+) \| (.+) \|$", (PROJECT_DIRECTORY / "docs/data-model.md").read_text(), re.M
    )
)
failures = []

builder_table = client_page[client_page.index("| Builder function"):].split("\n\n")[0]
python_section = client_page[client_page.index("## Python"):]
missing_names = [
    name
    for row in builder_table.splitlines()
    for name in re.findall(r"`(\w+)`", row.split("|")[1])
    if not hasattr(Request, name) and name not in python_section
]
if missing_names and not IS_CONTROL:
    failures.append(f"Request lacks {missing_names}")

with FaultCluster(node_count=1, shard_count=16) as cluster:
    cluster.start_cluster()
    client = Client(cluster.config)
    if IS_CONTROL:
        try_request(client, Request().set_field("guild:1", "version", 0))
    if not re.search("absent|at_most", recipes["Read, modify, write"]):
        version = try_request(client, Request().get_field("guild:1", "version")) or b"0"
        outcome = try_request(
            client,
            Request()
            .require_equal("guild:1", "version", version)
            .increment_field("guild:1", "version", 1)
            .set_field("guild:1", "name", "North"),
        )
        if isinstance(outcome, TandemKVError):
            failures.append(f"read, modify, write: {outcome}")

    outcomes = []
    for index in range(32):
        has_tag = IS_CONTROL or re.search(r"tag|\{", recipes["Login lock"])
        lock_key = f"{{player:{index}}}:login" if has_tag else f"login:{index}"
        try_request(
            client,
            Request()
            .require_no_record(lock_key)
            .set_field(lock_key, "owner", "server-1")
            .set_expiry(lock_key, 60),
        )
        outcomes.append(
            try_request(
                client,
                Request("causal")
                .require_equal(lock_key, "owner", "server-1")
                .set_field(f"player:{index}", "position", "3,4"),
            )
        )
    if count_outcomes(outcomes) != {"ok": 32}:
        failures.append(f"login lock: {count_outcomes(outcomes)}")
    client.close()
    report_result(not failures, "\n".join(failures))
