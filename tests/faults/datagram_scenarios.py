"""Scenarios for the setting datagram_clients, in which UDP passes badly or not at all."""

from cluster import Json, require_condition
from health_scenarios import read_metrics
from run import Run

DATAGRAM_CLIENTS = {"datagram_clients": True}
LONG_VALUES = ("groups.players.actions.save=2",)


def run_with_datagram_loss(run: Run, loss_percent: int) -> Json:
    """Returns the nodes' packet counts, after a load of which no request may fail."""
    run.start_cluster()
    run.get_routed_network().drop_datagrams(loss_percent)
    run.start_load(assignments=LONG_VALUES)
    report = run.finish_load()
    require_condition(report["failed_operation_count"] == report["lost_causal_write_count"] == 0,
                      f"errors={report['errors']} "
                      f"lost_causal_write_count={report['lost_causal_write_count']}")
    counts = {name: round(sum(read_metrics(run, f"datagram_{name}_total")))
              for name in ("received_packets", "retransmitted_packets")}
    run.figures |= counts
    return counts


def run_lossy_datagrams(run: Run) -> None:
    counts = run_with_datagram_loss(run, loss_percent=3)
    require_condition(counts["received_packets"] > run.figures["request_count"] / 2
                      and counts["retransmitted_packets"] > 0,
                      f"the clients did not use UDP: {counts}")


def run_blocked_datagrams(run: Run) -> None:
    counts = run_with_datagram_loss(run, loss_percent=100)
    require_condition(counts["received_packets"] == 0, f"UDP was not blocked: {counts}")
