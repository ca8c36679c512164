"""Records and checks one history of the clients in TANDEMKV_LANGUAGES, which share their keys.

Their calls are pipelined and some are cancelled, while leaders crash and are partitioned. It prints
the counts of each client's outcomes. Usage: record_history.py BIN_DIRECTORY OUTPUT_DIRECTORY
"""

import collections
import contextlib
import itertools
import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from driver import (PACKAGES, ROOT_DIRECTORY, Driver, build_driver, encode_request,
                    select_languages)

sys.path.append(str(ROOT_DIRECTORY / "tests/faults"))

from cluster import NODE_IDS, SHARD_COUNT, Cluster, require_condition, wait_until  # noqa: E402
from interface_load import KEYS, make_operation, make_request  # noqa: E402
from load import check_history  # noqa: E402
from network import RoutedNetwork, enter_private_namespaces  # noqa: E402

SESSION_COUNT = 8
WAIT_MS = 60_000
BUILDER_NAMES = {"set": "set_field", "get": "get_field", "increment": "increment_field",
                 "append": "append_element", "get_list_tail": "get_list_tail"}


class ClientLoad:
    """One thread submits, waits and records, so the times give the order of delivery."""

    def __init__(self, client, driver):
        self.client = client
        self.driver = driver
        self.random = random.Random(client)
        self.is_running = True
        self.events = []
        self.counts = collections.Counter()
        self.pending_calls = {driver.run_command("open_session"): collections.deque()
                              for _ in range(SESSION_COUNT)}
        self.abandoned_calls = collections.defaultdict(list)
        self.report_count = 0
        self.unresolved_calls = set()

    def record_event(self, event_type, session, event_time=None, **members):
        self.events.append({"type": event_type, "time": event_time or time.monotonic_ns(),
                            "client": self.client, "session": session, **members})

    def record_outcome(self, event_type, session, outcome):
        self.record_event(event_type, session, request=outcome["request_number"],
                          status=outcome["status"], results=outcome.get("results", []),
                          lost=outcome.get("lost_writes", []))

    def submit_request(self, session, request):
        calls = [[BUILDER_NAMES[operation["kind"]],
                  *(operation[name] for name in ("key", "field", "value", "integer")
                    if name in operation)] for operation in request["operations"]]
        start_time = time.monotonic_ns()
        name = f"{session}:{start_time}"
        number = self.driver.run_command("submit", name, session,
                                         encode_request(request["consistency"], calls))
        self.record_event("invoke", session, start_time, request=number, **request)
        self.pending_calls[session].append(name)

    def wait_for_call(self, session, wait_ms, is_abandoned=False):
        """Waits for the session's oldest call. Returns its status, or "cancelled"."""
        names = self.pending_calls[session]
        outcome = self.driver.run_command("wait", names[0], wait_ms)
        if outcome["status"] == "cancelled":
            self.counts["cancelled"] += 1
            if is_abandoned:
                self.abandoned_calls[session].append(names.popleft())
            return "cancelled"
        names.popleft()
        # This wait has delivered the interruptions of abandoned calls. The checker needs their
        # outcomes, since it could not otherwise tell their followers from new interruptions.
        answers = [*(self.driver.run_command("wait", name, WAIT_MS)
                     for name in self.abandoned_calls.pop(session, [])), outcome]
        # A history lists a loss in its first reply, where the client lists it in the first wait.
        if first := next((answer for answer in answers if answer["status"] == "rolled_back"
                          and not answer["is_interruption"]), None):
            require_condition(not first["lost_writes"], f"a follower lists lost writes: {first}")
            first["lost_writes"], outcome["lost_writes"] = outcome.get("lost_writes", []), []
        for answer in answers:
            self.counts[answer["status"]] += 1
            self.record_outcome("complete", session, answer)
            if answer["status"] == "indeterminate":
                self.unresolved_calls.add((session, answer["request_number"]))
        return outcome["status"]

    def record_reports(self):
        """Returns whether every indeterminate request is resolved."""
        reports = self.driver.get_reports()
        for report in reports[self.report_count:]:
            self.counts[report["report"]] += 1
            if report["report"] == "lost":
                self.record_event("lost_writes", report["session"], lost=report["lost_writes"])
            elif report["report"] == "resolved":
                self.record_outcome("resolve", report["session"], report)
        self.report_count = len(reports)
        return self.unresolved_calls <= {
            (report["session"], report["request_number"])
            for report in reports if report["report"] == "resolved"}

    def run_frame(self, session):
        names = self.pending_calls[session]
        for _ in range(self.random.randint(1, 3) if len(names) < 6 else 0):
            self.submit_request(session, make_request(self.random, self.random.choice(KEYS)))
        # After one cancellation in 20, the session goes on with its next call.
        while names and self.wait_for_call(session, self.random.choice([0, 1, 1, 2]),
                                           self.random.random() < 0.05) != "cancelled":
            pass

    def run_sessions(self):
        while self.is_running:
            for session in self.pending_calls:
                self.run_frame(session)
            self.record_reports()
        for session, names in self.pending_calls.items():
            while names:
                self.wait_for_call(session, WAIT_MS)
        # A strong read confirms the session's writes. The first ones may report interruptions.
        for session, key in zip(itertools.cycle(self.pending_calls), KEYS):
            wait_until(lambda: self.read_record(session, key) == "ok", "a final read succeeded")
        wait_until(self.record_reports, "every indeterminate request was resolved")
        self.driver.run_command("close")
        self.record_reports()
        # The checker accepts a history in which only the replies list the losses.
        reported, listed = map(self.list_lost_writes, ("lost_writes", "complete"))
        require_condition(reported == listed,
                          f"the callbacks report the losses {reported}, and the replies {listed}")

    def list_lost_writes(self, event_type):
        return sorted((event["session"], number) for event in self.events
                      if event["type"] == event_type for number in event["lost"])

    def read_record(self, session, key):
        self.submit_request(session, {"consistency": "strong", "operations": [
            {"kind": "get", "key": key, "field": "value"},
            {"kind": "get", "key": key, "field": "count"},
            make_operation("get_list_tail", key, self.random)]})
        return self.wait_for_call(session, WAIT_MS)


def inject_faults(cluster, loads, futures):
    def wait_for_progress():
        targets = [load.counts["ok"] + 300 for load in loads]
        wait_until(lambda: any(future.done() for future in futures) or all(
            load.counts["ok"] >= target for load, target in zip(loads, targets)),
            "each client had 300 more successful requests")

    def find_busiest_leader():
        wait_for_progress()
        cluster.wait_until_healthy()
        return max(cluster.get_shards(), key=lambda shard: shard["commit_index"])["leader"]

    for _ in range(2):
        node_id = find_busiest_leader()
        cluster.stop_nodes([node_id])
        wait_for_progress()
        cluster.start_nodes([node_id])
        # The clients still reach the old leader, which acknowledges causal writes that it loses.
        node_id = find_busiest_leader()
        cluster.network.partition_nodes([node_id], sorted(set(NODE_IDS) - {node_id}))
        wait_until(lambda: all(shard["leader"] not in (node_id, 0, None)
                               for shard in cluster.get_shards()), "the leader was replaced")
        wait_for_progress()
        cluster.network.heal_links()
    cluster.wait_until_healthy()


def main():
    enter_private_namespaces()
    bin_directory, directory = map(Path, sys.argv[1:])
    languages = [name for name in select_languages("mono go java node") if name in PACKAGES]
    with contextlib.ExitStack() as resources:
        pool = resources.enter_context(ThreadPoolExecutor(len(languages)))
        commands = list(pool.map(
            lambda name: build_driver(name, bin_directory, directory / name), languages))
        cluster = Cluster(bin_directory, directory, RoutedNetwork(NODE_IDS), {})
        resources.callback(cluster.kill_processes)
        cluster.start_nodes(NODE_IDS)
        cluster.get_output("cluster", "create", "--wait-seconds=60")
        cluster.wait_until_healthy()
        loads = []
        for language, command in zip(languages, commands):
            driver = resources.enter_context(Driver(command, directory / f"{language}.log"))
            outcome = driver.open_client(cluster.config_path, timeout_ms=300)
            require_condition(outcome["status"] == "ok", f"{language} has outcome={outcome}")
            loads.append(ClientLoad(len(loads) + 1, driver))
        futures = [pool.submit(load.run_sessions) for load in loads]
        try:
            inject_faults(cluster, loads, futures)
        finally:
            for load in loads:
                load.is_running = False
        for future in futures:
            future.result()
    header = {"type": "tandemkv_history", "version": 1, "shard_count": SHARD_COUNT,
              "initial_state": "empty", "has_delivery_order": True}
    path = directory / "history.jsonl"
    path.write_text("".join(json.dumps(event) + "\n" for event in
                            itertools.chain([header], *(load.events for load in loads))))
    print(json.dumps({"check": check_history(cluster, path),
                      "clients": {name: load.counts for name, load in zip(languages, loads)}}))


if __name__ == "__main__":
    main()
