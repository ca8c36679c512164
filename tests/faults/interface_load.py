"""Records a history of sessions that use the Python client and the Redis gateway."""

import asyncio
import contextlib
import itertools
import json
import os
import random
import re
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster import (SHARD_COUNT, Cluster, Json, ScenarioError, require_condition, start_process,
                     wait_until)
from load import check_history
from model_load import ModelSession, run_require_session

ROOT_DIRECTORY = Path(__file__).parents[2]
sys.path += [str(ROOT_DIRECTORY / "tests/gateway"), str(ROOT_DIRECTORY / "clients/python")]

from resp_connection import Error, RespConnection  # noqa: E402

KEYS = [f"interface:{index}" for index in range(12)]
SESSION_COUNT = 12  # Of each interface.
MODEL_SESSION_COUNT = 6
LIST_CAPACITY = 20
PYTHON_CLIENT, GATEWAY_CLIENT, ASYNCIO_CLIENT = 1, 2, 3
CLIENT_NAMES = {PYTHON_CLIENT: "python", GATEWAY_CLIENT: "gateway", ASYNCIO_CLIENT: "asyncio"}
GAME_LOOP_COUNT = 6
FRAME_SECONDS = 1 / 30
# No reply reports a loss, so the checker requires every acknowledged write to survive.
GATEWAY_STATUSES = {"TRYAGAIN": "unavailable", "INDETERMINATE": "indeterminate",
                    "ABORTED": "unavailable"}


def make_operation(kind: str, key: str, generator: random.Random) -> Json:
    value = f"{generator.getrandbits(64):x}"
    return {"kind": kind, "key": key} | {
        "set": {"field": "value", "value": value},
        "get": {"field": generator.choice(["value", "count"])},
        "increment": {"field": "count", "integer": generator.randint(1, 10**9)},
        "append": {"field": "list", "value": value, "integer": LIST_CAPACITY},
        "get_list_tail": {"field": "list", "integer": LIST_CAPACITY}}[kind]


def make_request(generator: random.Random, key: str) -> Json:
    """Returns one operation on key, or a transaction on three records."""
    def choose_kind() -> str:
        return generator.choice(["set", "get", "get", "increment", "append", "get_list_tail"])

    is_transaction = generator.random() < 0.08
    return {"consistency": "strong" if is_transaction or generator.random() < 0.25 else "causal",
            "operations": [make_operation(choose_kind(), operation_key, generator) for operation_key
                           in (generator.sample(KEYS, 3) if is_transaction else [key])]}


def make_command(request: Json) -> list[Any]:
    """Returns a hash command if there is one for request, and otherwise APPLY."""
    commands = []
    for operation in request["operations"]:
        names, members = {
            "set": (("HSET", "SET"), ["value"]), "get": (("HGET", "GET"), []),
            "increment": (("HINCRBY", "INCREMENT"), ["integer"]),
            "append": ((None, "APPEND"), ["integer", "value"]),
            "get_list_tail": ((None, "GETTAIL"), ["integer"])}[operation["kind"]]
        arguments = [operation[member] for member in ["key", "field", *members]]
        if names[0] and len(request["operations"]) == 1:
            return [request["consistency"], names[0], *arguments]
        commands += [names[1], *arguments]
    return [request["consistency"], "APPLY", *commands]


def make_result(value: Any) -> Json:
    if isinstance(value, list):
        return {"elements": [element.decode() for element in value]}
    return {} if value is None else {
        "value": value.decode() if isinstance(value, bytes) else str(value)}


@contextlib.contextmanager
def start_gateway(cluster: Cluster, timeout_ms: int = 2000) -> Iterator[int]:
    log_path = cluster.directory / f"gateway-{timeout_ms}.log"
    with log_path.open("w") as log, start_process(
            [f"{cluster.bin_directory}/tandemkv", "gateway", "--port=0", "--at-least-once",
             f"--timeout-ms={timeout_ms}", f"--config={cluster.config_path}"], log, log) as process:
        try:
            pattern = re.compile(r"listens on 127.0.0.1:(\d+)")
            wait_until(lambda: pattern.search(log_path.read_text()), "the gateway listened")
            yield int(pattern.findall(log_path.read_text())[0])
        finally:
            process.kill()


class InterfaceLoad:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        os.environ["TANDEMKV_LIBRARY"] = str(cluster.bin_directory.parent / "lib/libtandemkv.so")
        import tandemkv
        self.package = tandemkv
        self.cluster = cluster
        self.seed = seed
        self.is_running = True
        self.events: list[Json] = []
        self.model_counts: Counter[str] = Counter()

    def record_event(self, event_type: str, client: int, session: int, **members: Any) -> None:
        self.events.append({"type": event_type, "time": time.monotonic_ns(), "client": client,
                            "session": session, **members})

    def generate_batches(self, client: int, session: int) -> Iterator[list[tuple[int, Json]]]:
        """Yields numbered requests, mostly on one key, and at the end reads of every field."""
        generator = random.Random(f"{self.seed} {client} {session}")
        numbers = itertools.count(1)
        while self.is_running:
            key = generator.choice(KEYS)
            yield [(next(numbers), make_request(generator, key))
                   for _ in range(generator.randint(1, 4))]
            time.sleep(0.02)
        # The first reports any lost writes.
        for key in [KEYS[0], *KEYS]:
            yield [(next(numbers), {"consistency": "strong", "operations": [
                {"kind": "get", "key": key, "field": "value"},
                {"kind": "get", "key": key, "field": "count"},
                make_operation("get_list_tail", key, generator)]})]

    def record_python_outcome(self, event_type: str, session: int, outcome: Any,
                              client: int = PYTHON_CLIENT) -> None:
        if isinstance(outcome, self.package.Reply):
            members = {"results": [make_result(list(result.elements) or result.value)
                                   for result in outcome.results]}
        else:
            name = type(outcome).__name__.removesuffix("Error")
            members = {"status": re.sub("(?<=.)(?=[A-Z])", "_", name).lower(),
                       "lost": list(getattr(outcome, "lost_writes", []))}
        self.record_event(event_type, client, session, request=outcome.request_number, **members)

    def convert_request(self, request: Json) -> Any:
        native_request = self.package.Request(request["consistency"])
        for operation in request["operations"]:
            kind = self.package.OperationKind[operation["kind"].upper()]
            native_request.add_operation(**operation | {"kind": kind})
        return native_request

    async def run_game_loop(self, session: Any) -> None:
        """Submits requests in every frame, without waiting for any reply."""
        async def record_reply(call: Any) -> None:
            try:
                outcome = await call
            except self.package.TandemKVError as error:
                outcome = error
            self.record_python_outcome("complete", session.id, outcome, ASYNCIO_CLIENT)

        def submit_request(request: Json) -> Any:
            self.record_event("invoke", ASYNCIO_CLIENT, session.id, request=next(numbers),
                              **request)
            return record_reply(session.execute_request(self.convert_request(request)))

        generator = random.Random(f"{self.seed} {ASYNCIO_CLIENT} {session.id}")
        numbers = itertools.count(1)
        async with asyncio.TaskGroup() as tasks:
            while self.is_running:
                for key in generator.sample(KEYS, generator.randint(1, 3)):
                    tasks.create_task(submit_request(make_request(generator, key)))
                await asyncio.sleep(FRAME_SECONDS)
        # A strong read confirms the session's writes, or reports their loss.
        await submit_request({"consistency": "strong",
                              "operations": [make_operation("get", KEYS[0], generator)]})

    async def run_game_loops(self) -> None:
        async with self.package.AsyncClient(
                self.cluster.config_path,
                on_resolved=lambda session, outcome: self.record_python_outcome(
                    "resolve", session, outcome, ASYNCIO_CLIENT)) as client:
            await asyncio.gather(*(self.run_game_loop(client.open_session())
                                   for _ in range(GAME_LOOP_COUNT)))

    def run_python_session(self, session: Any) -> None:
        for number, request in itertools.chain.from_iterable(
                self.generate_batches(PYTHON_CLIENT, session.id)):
            self.record_event("invoke", PYTHON_CLIENT, session.id, request=number, **request)
            try:
                outcome = session.execute_request(self.convert_request(request))
            except self.package.TandemKVError as error:
                outcome = error
            self.record_python_outcome("complete", session.id, outcome)

    def run_gateway_session(self, port: int, session: int) -> None:
        connection = RespConnection(port)
        for batch in self.generate_batches(GATEWAY_CLIENT, session):
            for number, request in batch:
                self.record_event("invoke", GATEWAY_CLIENT, session, request=number, **request)
            connection.send_commands(*(make_command(request) for _, request in batch))
            has_failed = False
            for number, request in batch:
                outcome = self.convert_reply(connection.read_reply(), request)
                self.record_event("complete", GATEWAY_CLIENT, session, request=number, **outcome)
                has_failed |= "status" in outcome
            if has_failed:
                connection.close_after_resolution()
                connection = RespConnection(port)
        connection.close()

    @staticmethod
    def convert_reply(reply: Any, request: Json) -> Json:
        if isinstance(reply, Error):
            prefix = reply.split()[0]
            if prefix not in GATEWAY_STATUSES:
                raise ScenarioError(f"the gateway answered {request} with {reply}")
            return {"status": GATEWAY_STATUSES[prefix]}
        values = reply if make_command(request)[1] == "APPLY" else [reply]
        return {"results": [{} if operation["kind"] == "set" else make_result(value) for
                            operation, value in zip(request["operations"], values, strict=True)]}

    @contextlib.contextmanager
    def run_model_sessions(self, port: int) -> Iterator[None]:
        models: dict[int, ModelSession] = {}
        with self.package.Client(
                self.cluster.config_path,
                on_resolved=lambda session, outcome: models[session].resolutions.put(outcome)
                ) as client, ThreadPoolExecutor(MODEL_SESSION_COUNT + 1) as pool:
            futures = [pool.submit(run_require_session, lambda: RespConnection(port), self.seed,
                                   lambda: self.is_running)]
            for _ in range(MODEL_SESSION_COUNT):
                session = client.open_session()
                models[session.id] = ModelSession(self.package, session, self.seed)
                futures.append(pool.submit(models[session.id].run_session, lambda: self.is_running))
            yield
            self.model_counts = sum((future.result() for future in futures), Counter())
        require_condition(self.model_counts.keys() >= {"read", "write", "expiry", "require_block"},
                          f"model_counts={self.model_counts} lacks a kind of request")

    @contextlib.contextmanager
    def run_sessions(self) -> Iterator[None]:
        with start_gateway(self.cluster) as port, self.package.Client(
                self.cluster.config_path,
                on_lost_writes=lambda session, lost: self.record_event(
                    "lost_writes", PYTHON_CLIENT, session, lost=lost),
                on_resolved=lambda session, outcome: self.record_python_outcome(
                    "resolve", session, outcome)) as client, \
                ThreadPoolExecutor(2 * SESSION_COUNT + 1) as pool, self.run_model_sessions(port):
            futures = [pool.submit(asyncio.run, self.run_game_loops())]
            for session in range(1, SESSION_COUNT + 1):
                futures += [pool.submit(self.run_python_session, client.open_session()),
                            pool.submit(self.run_gateway_session, port, session)]
            try:
                yield
            finally:
                self.is_running = False
            for future in futures:
                future.result()

    def check_events(self) -> Json:
        """Requires a passed history check, and returns figures."""
        path = self.cluster.directory / "interface_history.jsonl"
        header = {"type": "tandemkv_history", "version": 1, "shard_count": SHARD_COUNT,
                  "initial_state": "empty", "has_delivery_order": True}
        path.write_text("".join(json.dumps(event) + "\n" for event in [header, *self.events]))
        counts = check_history(self.cluster, path)
        statuses = Counter(
            (CLIENT_NAMES[event["client"]], event.get("status", "ok"))
            for event in self.events if event["type"] == "complete")
        return {"interface_exact_observation_count": counts["exact_observation_count"]} | {
            f"{client}_{status}_count": count for (client, status), count in sorted(
                statuses.items())} | {
            f"model_{name}_count": count for name, count in sorted(self.model_counts.items())}
