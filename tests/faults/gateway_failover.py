"""Gateway pipelines whose writes reach an isolated leader."""

import contextlib
from collections import Counter

from cluster import NODE_IDS, require_condition
from interface_load import start_gateway
from resp_connection import RespConnection
from run import Run

PLAYER_COUNT = 32
# Below the duration of a failover, which a gateway with the default timeout hides.
SHORT_TIMEOUT_MS = 200


def run_gateway_failover(run: Run) -> None:
    """No write takes effect behind a failed one, and every acknowledged write survives."""
    run.start_cluster()
    network = run.get_routed_network()
    counts: Counter[str] = Counter()
    with (start_gateway(run.cluster) as port, RespConnection(port) as observer,
          start_gateway(run.cluster, SHORT_TIMEOUT_MS) as short_timeout_port,
          contextlib.ExitStack() as stack):
        for node_id in NODE_IDS:
            # A connection on which a write has failed runs no other.
            connections = [stack.enter_context(RespConnection(gateway_port))
                           for gateway_port in [port, short_timeout_port] * PLAYER_COUNT]
            players = {connection: [
                ("CAUSAL", f"player:{index} step:{node_id}"),
                ("CAUSAL", f"zone:{index} step:{node_id}"),
                ("STRONG", f"player:{index} reward:{node_id}")]
                for index, connection in enumerate(connections)}
            for connection, cells in players.items():
                observer.run_pipeline(*(f"HSET {cell} old" for _, cell in cells))
                connection.run_pipeline(*(f"HGET {cell}" for _, cell in cells))
            network.partition_nodes([node_id], [other for other in NODE_IDS if other != node_id])
            # An isolated leader completes writes on the fast path. Witnesses keep these ones, so
            # the next write to each of their fields needs a commit.
            observer.run_pipeline(*(f"STRONG HSET {cells[0][1]} old"
                                    for cells in list(players.values())[:PLAYER_COUNT]))
            for connection, cells in players.items():
                connection.send_commands(*(f"{level} HSET {cell} new" for level, cell in cells))
            outcomes = {
                connection: [str(connection.read_reply()).split()[0] for _ in cells]
                for connection, cells in players.items()}
            network.heal_links()
            run.cluster.wait_until_healthy()
            for connection, cells in players.items():
                values = observer.run_pipeline(*(f"CAUSAL HGET {cell}" for _, cell in cells))
                message = f"cells={cells} outcomes={outcomes[connection]} values={values}"
                has_failed = False
                for outcome, value in zip(outcomes[connection], values):
                    require_condition((outcome == "ABORTED") == has_failed, message)
                    has_failed = not outcome.isdigit()
                    require_condition(value == (b"old" if has_failed else b"new") or
                                      (outcome, value) == ("INDETERMINATE", b"new"), message)
                    counts[outcome.lower() if has_failed else "acknowledged"] += 1
    require_condition(counts["indeterminate"] and counts["aborted"],
                      f"counts={counts} lacks a failure")
    run.figures |= {f"{name}_count": count for name, count in sorted(counts.items())}
