"""With the matchmaking recipe, a player who waits for two modes is put into two matches.

Promise: "a player joins one match". docs/recipes.md says "Use one queue per mode and region".

Trigger: examples/matchmaking.py with two queues. One player joins both, which join_queue permits,
and then each queue's matchmaker runs once. No fault or concurrency is needed. In the control, the
player joins one queue.

Cause: form_match requires only that each player is still in this queue, and overwrites the field
`match`. Only join_queue requires that the field is absent (examples/matchmaking.py;
docs/recipes.md).
"""

import sys

from clients_support import IS_CONTROL, start_small_cluster
from report_support import PROJECT_DIRECTORY, Client, FaultCluster, report_result
from tandemkv import ConditionFailedError

sys.path.insert(0, str(PROJECT_DIRECTORY / "examples"))
import matchmaking  # noqa: E402

QUEUES = {"queue:ranked": ["ada", "bob"], "queue:casual": ["dan" if IS_CONTROL else "ada", "eve"]}

with FaultCluster(node_count=1, shard_count=4) as cluster:
    start_small_cluster(cluster)
    with Client(cluster.config, default_timeout=20) as client:
        session = client.open_session()
        for matchmaking.QUEUE_KEY, players in QUEUES.items():
            for player in players:
                try:
                    matchmaking.join_queue(session, player, 1500)
                except ConditionFailedError:
                    print(f"{player} may not join {matchmaking.QUEUE_KEY}")
        matches = []
        for matchmaking.QUEUE_KEY in QUEUES:
            matches.append(matchmaking.form_match(session, 2) or [])
    match_count = sum("ada" in players for players in matches)
    report_result(match_count == 1, f"ada is in {match_count} matches: {matches}")
