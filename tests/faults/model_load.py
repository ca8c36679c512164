"""Sessions that each own their records, and compare every result with a model of them.

The history checker cannot order deletions and whole-record reads exactly. These sessions can, so
they cover truncated values, reloads and the removal of large records.
"""

import itertools
import queue
import random
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from typing import Any

from cluster import RECOVERY_TIMEOUT_SECONDS, require_condition, wait_until

RECORD_COUNT = 60  # Of each session. Most are not read again before a checkpoint truncates them.
FIELDS = [b"a:1", b"a:2", b"a:3", b"b:1", b"b:2"]
VALUE_SIZES = [8, 40, 300, 5000, 20_000]
Record = dict[bytes, bytes]


class ModelSession:
    def __init__(self, package: Any, session: Any, seed: int) -> None:
        self.package = package
        self.session = session
        self.random = random.Random(f"model {seed} {session.id}")
        self.keys = [f"model:{seed}:{session.id}:{index}" for index in range(RECORD_COUNT)]
        self.records: defaultdict[str, Record] = defaultdict(dict)
        self.undo_log: list[tuple[int, str, Record]] = []  # Of the unconfirmed causal writes.
        self.resolutions: queue.Queue[Any] = queue.Queue()
        self.counts: Counter[str] = Counter()

    def execute_request(self, request: Any, is_write: bool) -> Any:
        """Returns the reply, or None if the request had no effect."""
        try:
            return self.session.execute_request(request)
        except self.package.TandemKVError as error:
            outcome = error
        if is_write and isinstance(outcome, self.package.IndeterminateError):
            self.counts["resolved_write"] += 1
            outcome = self.resolutions.get(timeout=RECOVERY_TIMEOUT_SECONDS)
            if isinstance(outcome, self.package.Reply):
                return outcome
        if isinstance(outcome, self.package.RolledBackError):
            self.undo_writes(outcome.lost_writes)
        else:
            require_condition(isinstance(outcome, self.package.UnavailableError
                                         | self.package.OverloadedError), f"outcome={outcome!r}")
        return None

    def undo_writes(self, lost_writes: list[int]) -> None:
        for lost_number in reversed(lost_writes):
            require_condition(self.undo_log and self.undo_log[-1][0] == lost_number,
                              f"lost_writes={lost_writes} is no suffix of the unconfirmed writes")
            _, key, self.records[key] = self.undo_log.pop()
            self.counts["lost_write"] += 1

    def execute_strong_write(self, request: Any) -> None:
        wait_until(lambda: self.execute_request(request, True), "a strong write succeeded")
        self.undo_log.clear()

    def choose_consistency(self) -> str:
        return self.random.choice(["causal", "causal", "strong"])

    def make_value(self) -> bytes:
        return self.random.randbytes(self.random.choice(VALUE_SIZES))

    def write_record(self, key: str) -> None:
        consistency = self.choose_consistency()
        request = self.package.Request(consistency)
        record = dict(self.records[key])
        if self.random.random() < 0.03:
            for number in range(self.random.choice([100, 2500])):
                record[b"c:%d" % number] = value = self.random.randbytes(40)
                request.set_field(key, b"c:%d" % number, value)
        for field in self.random.sample(FIELDS, self.random.randint(1, 3)):
            choice = self.random.random()
            if choice < 0.05:
                request.delete_record(key)
                record.clear()
            elif choice < 0.2:
                request.delete_field(key, field)
                record.pop(field, None)
            else:
                if choice < 0.3 and field in record:
                    request.require_equal(key, field, record[field])
                record[field] = self.make_value()
                request.set_field(key, field, record[field])
        if reply := self.execute_request(request, True):
            self.undo_log.append((reply.request_number, key, self.records[key]))
            self.records[key] = record
            self.counts["write"] += 1
            if consistency == "strong":
                self.undo_log.clear()

    def read_record(self, key: str, candidates: list[Record] | None = None) -> Record | None:
        reply = self.execute_request(
            self.package.Request(self.choose_consistency()).get_record(key), False)
        if reply is None:
            return None
        record = dict(reply.results[0].fields)
        expected = self.records[key]
        fields = [field for field in record | expected if record.get(field) != expected.get(field)]
        require_condition(record in (candidates or [expected]),
                          f"key={key} differs from the model in fields={fields[:9]}")
        self.counts["read"] += 1
        return record

    def read_field(self, key: str) -> None:
        field = self.random.choice(FIELDS)
        record = self.records[key]
        value = record.get(field)
        request = self.package.Request(self.choose_consistency())
        add_operation, argument, expected = self.random.choice([
            (request.get_field, field, value),
            (request.get_size, field, None if value is None else b"%d" % len(value)),
            (request.count_prefix, b"", b"%d" % len(record))])
        if reply := self.execute_request(add_operation(key, argument), False):
            actual = reply.results[0].value
            require_condition(actual == expected, f"{add_operation.__name__} key={key} "
                              f"field={field!r}: actual={actual!r:.40} expected={expected!r:.40}")
            self.counts["read"] += 1

    def expire_record(self, key: str) -> None:
        """Readers see the whole record or none of it. A write precedes or follows the expiry."""
        self.execute_strong_write(
            self.package.Request().set_field(key, "marker", "1").set_expiry(key, 0.02))
        self.records[key] = self.records[key] | {b"marker": b"1"}
        time.sleep(self.random.uniform(0, 0.04))
        final_records: list[Record] = [{}]
        if self.random.random() < 0.5:
            final_records.append({FIELDS[0]: self.make_value()})
            self.execute_strong_write(
                self.package.Request().set_field(key, FIELDS[0], final_records[1][FIELDS[0]]))
        candidates = [self.records[key] | final_records[-1], *final_records]

        def has_expired() -> bool:
            record = self.read_record(key, candidates)
            if record in final_records:
                self.records[key] = record or {}
            return record in final_records

        wait_until(has_expired, f"key={key} expired")
        self.counts["expiry"] += 1

    def run_session(self, is_running: Callable[[], bool]) -> Counter[str]:
        while is_running():
            key = self.random.choice(self.keys)
            expiry_weight = 30 if len(self.records[key]) > len(FIELDS) else 1
            self.random.choices(
                [self.write_record, self.read_record, self.read_field, self.expire_record],
                [60, 15, 25, expiry_weight])[0](key)
            time.sleep(0.005)
        for key in self.keys:
            wait_until(lambda: self.read_record(key) is not None, f"key={key} was read")
        return self.counts


def run_require_session(connect: Callable[[], Any], seed: int,
                        is_running: Callable[[], bool]) -> Counter[str]:
    """SESSION REQUIRE succeeds only if each earlier causal write survived."""
    generator = random.Random(f"require {seed}")
    counts: Counter[str] = Counter()
    for number in itertools.takewhile(lambda _: is_running(), itertools.count()):
        key = f"require:{seed}:{number}"
        with connect() as connection, connect() as other_connection:
            session_id = connection.run_command("SESSION ID")
            block = ["MULTI", ["SESSION", "REQUIRE", session_id], ["HINCRBY", key, "n", 0], "EXEC"]
            expected_count = 0
            for _ in range(generator.randint(1, 20)):
                reply = connection.run_command(["CAUSAL", "HINCRBY", key, "n", 1])
                if not isinstance(reply, int):
                    break  # The connection runs no further write.
                expected_count += 1
                time.sleep(0.002)
            else:
                reply = other_connection.run_pipeline(*block)[-1]
                require_condition(isinstance(reply, str), f"another connection got reply={reply}")
                reply = connection.run_pipeline(*block)[-1]
                if isinstance(reply, list):
                    require_condition(reply[-1] == expected_count,
                                      f"key={key} reply={reply} expected_count={expected_count}")
                    counts["require_block"] += 1
    return counts
