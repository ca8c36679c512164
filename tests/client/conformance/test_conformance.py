"""Runs suite.toml through the driver of each language in TANDEMKV_LANGUAGES.

A case names its `cluster`, and the languages that it `excludes`. A step has one action, which
run_action defines, and members that the response must have. The status is "ok" unless the step
names one. A step runs `count` times, or if it `repeats`, until its response is as expected.
"""

import contextlib
import functools
import json
import resource
import signal
import time
import tomllib
from pathlib import Path

import pytest
from cluster_fixtures import BIN_DIRECTORY, run_cluster
from driver import (CONSTANTS, Driver, build_driver, encode_argument, encode_request,
                    select_languages)
from interface import BUILDERS

CASES = tomllib.loads((Path(__file__).parent / "suite.toml").read_text())["case"]
LANGUAGES = select_languages("cxx c python mono go java node")
CLUSTER_OPTIONS = {
    "shared": "--nodes 3 --shards 8", "tls": "--nodes 1 --shards 1 --tls",
    "split": "--nodes 3 --shards 3 --replicas 1",
    # It saves a causal write only when a flush or a strong request follows it.
    "lossy": "--nodes 1 --shards 1 --set settings.batch_window=60s"}
RESPONSE_MEMBERS = ("results", "request_number", "is_repeat", "failed_index", "is_interruption",
                    "lost_writes", "changes", "key")
WAIT_MS = 60_000


def is_match(actual, expected):
    match expected:
        case {"any": True}:
            return True
        case {"null": True}:
            return actual is None
        case {"contains": text}:
            return text in actual
        case str() if isinstance(actual, dict):
            return actual == {"value": expected}
        case dict():
            return (isinstance(actual, dict) and actual.keys() - {"types"} <= expected.keys()
                    and all(is_match(actual.get(name), expected[name]) for name in expected))
        case list():
            return (isinstance(actual, list) and len(actual) == len(expected)
                    and all(map(is_match, actual, expected)))
    return actual == expected


def is_expected_response(response, step):
    if "response" in step:
        return is_match(response, step["response"])
    if "reports" in step:
        return len(response) == len(step["reports"]) and all(
            expected.items() <= report.items()
            for report, expected in zip(response, step["reports"]))
    if not isinstance(response, dict):
        return "status" not in step
    return (response["status"] == step.get("status", "ok")
            and step.get("message", "") in response.get("message", "")
            and all(is_match(response.get(name), step[name])
                    for name in RESPONSE_MEMBERS if name in step))


def wait_until_stopped(process_id):
    """The other threads of a process run on until one has handled SIGSTOP."""
    while not all("T (stopped)" in path.read_text()
                  for path in Path(f"/proc/{process_id}/task").glob("*/status")):
        time.sleep(0.001)


class CaseRun:
    def __init__(self, driver, cluster):
        self.driver = driver
        self.cluster = cluster
        self.sessions = {}
        self.saved_values = {}

    def expand_values(self, value):
        match value:
            case {"hex": digits}:
                return bytes.fromhex(digits)
            case {"text": text}:
                return text.encode()
            case {"repeat": text, "count": count}:
                return text * count
            case {"saved": name}:
                return self.saved_values[name]
            case dict():
                return {name: self.expand_values(member) for name, member in value.items()}
            case list():
                return [*map(self.expand_values, value)]
        return value

    def get_session(self, step):
        name = step.get("session", "main")
        if name not in self.sessions:
            self.sessions[name] = self.driver.run_command("open_session")
        return self.sessions[name]

    def open_client(self, config=None, uses_address=False, credentials="", **options):
        self.sessions.clear()
        if uses_address:
            config = tomllib.loads(self.cluster.config_path.read_text())["nodes"][0]["address"]
        return self.driver.open_client(
            config or self.cluster.config_path, **options,
            credentials=credentials and self.cluster.directory / "credentials" / credentials)

    def inject_fault(self, fault, shard):
        node_id = "*" if shard is None else json.loads(
            self.cluster.run_client_command("status", "--json"))["shards"][shard]["leader"]
        if fault in ("kill", "restart"):
            self.cluster.signal_nodes(signal.SIGKILL)
        if fault in ("start", "restart"):
            self.cluster.start_nodes()
        if fault == "pause":
            self.cluster.signal_nodes(signal.SIGSTOP, node_id)
            for pid_path in self.cluster.directory.glob(f"node-{node_id}/pid"):
                wait_until_stopped(int(pid_path.read_text()))
        if fault == "resume":
            self.cluster.signal_nodes(signal.SIGCONT)

    def run_action(self, step):
        run_command = self.driver.run_command
        wait_ms = step.get("wait_ms", WAIT_MS)
        request = encode_request(step.get("consistency", "strong"), step.get("request", []))
        match step:
            case {"submit": name}:
                return run_command("submit", name, self.get_session(step), request)
            case {"request": _}:
                return run_command("execute", self.get_session(step), wait_ms, request)
            case {"wait": name}:
                return run_command("wait", name, wait_ms)
            case {"command": "close" | "metrics" as name}:
                return run_command(name)
            case {"command": name}:
                return run_command(name, self.get_session(step))
            case {"import": name, "token": token}:
                self.sessions[name] = run_command("import_session", encode_argument(token))
                return self.sessions[name]
            case {"subscribe": name, "key": key}:
                return run_command("subscribe", name, encode_argument(key))
            case {"unsubscribe": name}:
                return run_command("unsubscribe", name)
            case {"next": name}:
                return run_command("next", name, wait_ms)
            case {"reports": _}:
                return self.driver.get_reports()
            case {"open": options}:
                return self.open_client(**options)
            case {"fault": fault}:
                return self.inject_fault(fault, step.get("shard"))
            case {"descriptor_limit": limit}:
                return resource.prlimit(self.driver.process.pid, resource.RLIMIT_NOFILE,
                                        (limit, limit))
            case {"exit": text}:  # Standard error must have the text, or be empty like it.
                assert self.driver.wait_for_exit() == 0
                output = self.driver.error_path.read_text()
                assert text in output if text else output == ""
                return None
        raise ValueError(f"step={step} has no action")

    def run_step(self, step):
        expanded_step = self.expand_values(step)
        deadline = time.monotonic() + (WAIT_MS / 1000 if step.get("repeats") else 0)
        while not is_expected_response(response := self.run_action(expanded_step), expanded_step):
            if time.monotonic() >= deadline:
                pytest.fail(f"step={step} has response={response!r:.2000}")
            time.sleep(0.01)
        if "save" in step:
            value = response["results"][0]["value"]
            self.saved_values[step["save"]] = value if isinstance(value, bytes) else value.encode()


@pytest.fixture(scope="module", params=LANGUAGES)
def language(request):
    return request.param


@pytest.fixture(scope="module")
def driver_command(language, tmp_path_factory):
    return build_driver(language, BIN_DIRECTORY, tmp_path_factory.mktemp(language))


@pytest.fixture(scope="module")
def get_cluster(language):
    """Each language starts with empty clusters."""
    with contextlib.ExitStack() as clusters:
        yield functools.cache(
            lambda name: clusters.enter_context(run_cluster(*CLUSTER_OPTIONS[name].split())))


@pytest.mark.parametrize("case", CASES, ids=[case["name"] for case in CASES])
def test_case(language, driver_command, get_cluster, case, tmp_path):
    if language in case.get("excludes", []):
        pytest.skip("the interface lacks the feature")
    cluster = get_cluster(case.get("cluster", "shared"))
    try:
        with Driver(driver_command, tmp_path / "stderr") as driver:
            run = CaseRun(driver, cluster)
            if case.get("opens_client", True):
                run.run_step({"open": {}})
            for step in case["steps"]:
                for _ in range(step.get("count", 1)):
                    run.run_step(step)
    finally:
        if any("fault" in step for step in case["steps"]):
            cluster.signal_nodes(signal.SIGCONT)
            cluster.start_nodes()


def test_suite_has_every_error_code_and_builder_function():
    steps = [step for case in CASES if "excludes" not in case for step in case["steps"]]
    assert {step.get("status", "ok") for step in steps} >= CONSTANTS["ErrorCode"].keys()
    assert {call[0] for step in steps for call in step.get("request", [])} >= {
        builder.name for builder in BUILDERS}
