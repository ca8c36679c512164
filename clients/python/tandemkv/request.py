"""The request builder."""

import math
import operator
from enum import IntEnum
from typing import Any, Literal, Self

from ._native import NativeIdempotencyKey, NativeOperation, NativeRequest
from .errors import InvalidArgumentError
from .ranges import FieldType, Range, ScoreFlag, encode_score

# A str is encoded as UTF-8, and an int as its decimal text.
Name = str | bytes
Value = str | bytes | bytearray | memoryview | int


class OperationKind(IntEnum):
    """The operations of include/tandemkv/operation.h."""

    REQUIRE_EXISTS = 1
    REQUIRE_ABSENT = 2
    REQUIRE_EQUAL = 3
    REQUIRE_AT_LEAST = 4
    REQUIRE_AT_MOST = 5
    REQUIRE_PREFIX = 6
    REQUIRE_NO_PREFIX = 7
    REQUIRE_EXPIRY_AT_LEAST = 8
    REQUIRE_EXPIRY_AT_MOST = 9
    REQUIRE_SIZE_AT_MOST = 10
    REQUIRE_TIME_TO_LIVE_AT_LEAST = 13
    REQUIRE_TIME_TO_LIVE_AT_MOST = 14
    SET = 16
    DELETE_FIELD = 17
    INCREMENT = 18
    APPEND = 19
    DELETE_RECORD = 20
    EXPIRE_AT = 21
    EXPIRE_AFTER = 22
    TRIM_LIST = 23
    ADD_TO_FIELD = 25
    GET = 32
    GET_PREFIX = 33
    GET_LIST_TAIL = 34
    GET_SIZE = 35
    COUNT_PREFIX = 36
    GET_EXPIRY = 37
    GET_TIME_TO_LIVE = 38
    REQUIRE_TYPE = 64
    REQUIRE_MEMBER = 65
    REQUIRE_NO_MEMBER = 66
    ADD_MEMBER = 72
    SET_SCORE = 73
    REMOVE_MEMBER = 74
    PUSH_FRONT = 75
    PUSH_BACK = 76
    SET_ELEMENT = 77
    REMOVE_ELEMENTS = 78
    SET_NEXT_SEQUENCE_NUMBER = 79
    REMOVE_RANGE = 80
    POP_RANGE = 81
    KEEP_RANGE = 82
    GET_TYPE = 96
    GET_MEMBER = 97
    GET_RANK = 98
    GET_RANGE = 99
    COUNT_RANGE = 100
    GET_FIELD_RANGE = 101
    SCAN_KEYS = 119


def encode_bytes(name: str, value: Value) -> bytes:
    """Return the bytes of value, the argument called name."""
    if isinstance(value, str):
        return value.encode()
    if isinstance(value, bytes):
        return value
    if isinstance(value, int) and not isinstance(value, bool):
        return b"%d" % value
    if isinstance(value, (bytearray, memoryview)):
        return bytes(value)
    raise TypeError(f"{name} has type {type(value).__name__}; expected str, bytes or int")


def check_range(name: str, value: int, minimum: int, maximum: int = 2**63 - 1) -> int:
    """Return value if it is an integer in the range. ctypes would truncate it silently."""
    value = operator.index(value)
    if not minimum <= value <= maximum:
        raise InvalidArgumentError(f"{name}={value}; expected {minimum} to {maximum}")
    return value


def convert_timeout(name: str, seconds: float | None) -> int:
    """Return seconds in whole milliseconds, or 0, the C API's default, for None."""
    if seconds is None:
        return 0
    if not 0 < seconds < 1e15:
        raise InvalidArgumentError(f"{name}={seconds}; expected a positive number of seconds")
    return math.ceil(seconds * 1000)


class Request:
    """Operations that run in order and take effect all together or not at all.

    Each builder method adds one operation and returns the request. timeout is in seconds, and
    decider is a contended key, whose shard takes no lock unless several are contended.
    """

    __slots__ = ("_operations", "_is_causal", "_timeout_ms", "_decider", "_idempotency_key")

    def __init__(self, consistency: Literal["causal", "strong"] = "strong", *,
                 timeout: float | None = None, decider: Name = b"") -> None:
        if consistency not in ("causal", "strong"):
            raise InvalidArgumentError(
                f"consistency={consistency!r}; expected 'causal' or 'strong'")
        self._operations: list[Any] = []  # Tuples with the fields of NativeOperation.
        self._is_causal = consistency == "causal"
        self._timeout_ms = 0 if timeout is None else convert_timeout("timeout", timeout)
        self._decider = decider if type(decider) is bytes else encode_bytes("decider", decider)
        self._idempotency_key: tuple[bytes, int, int] | None = None  # As NativeIdempotencyKey.

    def set_idempotency_key(self, key: Name, time_to_live: float | None = None) -> Self:
        """Make the store keep the outcome under key, for time_to_live seconds (default: 24 hours).

        A request from any process with that key and the same operations gets this outcome, with
        is_repeat set. One with other operations raises an error. Neither has an effect.
        """
        key = encode_bytes("key", key)
        self._idempotency_key = (key, len(key), convert_timeout("time_to_live", time_to_live))
        return self

    def add_operation(self, kind: OperationKind, key: Name, field: Name = b"", value: Value = b"",
                      integer: int = 0, skip_count: int = 0) -> Self:
        """Add any operation. A false condition with skip_count skips that many operations."""
        # The usual arguments are handled without a call, which would cost more than they do.
        key = key.encode() if type(key) is str else encode_bytes("key", key)
        field = field.encode() if type(field) is str else encode_bytes("field", field)
        value = value if type(value) is bytes else encode_bytes("value", value)
        if type(kind) is not OperationKind:
            check_range("kind", kind, 0, 255)
        if type(integer) is not int or integer:
            integer = check_range("integer", integer, -2**63)
        if type(skip_count) is not int or skip_count:
            skip_count = check_range("skip_count", skip_count, 0, 2**32 - 1)
        self._operations.append(
            (kind, key, len(key), field, len(field), value, len(value), integer, skip_count))
        return self

    def add_operations(self, other: "Request") -> Self:
        """Add the operations of other, but none of its options."""
        self._operations += other._operations
        return self

    def require_exists(self, key: Name, field: Name) -> Self:
        return self.add_operation(OperationKind.REQUIRE_EXISTS, key, field)

    def require_absent(self, key: Name, field: Name) -> Self:
        return self.add_operation(OperationKind.REQUIRE_ABSENT, key, field)

    def require_equal(self, key: Name, field: Name, value: Value) -> Self:
        return self.add_operation(OperationKind.REQUIRE_EQUAL, key, field, value)

    def require_at_least(self, key: Name, field: Name, minimum: int) -> Self:
        return self.add_operation(OperationKind.REQUIRE_AT_LEAST, key, field, integer=minimum)

    def require_at_most(self, key: Name, field: Name, maximum: int) -> Self:
        return self.add_operation(OperationKind.REQUIRE_AT_MOST, key, field, integer=maximum)

    def require_record(self, key: Name) -> Self:
        return self.add_operation(OperationKind.REQUIRE_PREFIX, key)

    def require_no_record(self, key: Name) -> Self:
        return self.add_operation(OperationKind.REQUIRE_NO_PREFIX, key)

    def set_field(self, key: Name, field: Name, value: Value) -> Self:
        return self.add_operation(OperationKind.SET, key, field, value)

    def set_integer(self, key: Name, field: Name, value: int) -> Self:
        return self.set_field(key, field, check_range("value", value, -2**63))

    def delete_field(self, key: Name, field: Name) -> Self:
        return self.add_operation(OperationKind.DELETE_FIELD, key, field)

    def increment_field(self, key: Name, field: Name, amount: int) -> Self:
        return self.add_operation(OperationKind.INCREMENT, key, field, integer=amount)

    def add_to_field(self, key: Name, field: Name, amount: int) -> Self:
        """Increment without a result. Transactions that only add to a record do not conflict."""
        return self.add_operation(OperationKind.ADD_TO_FIELD, key, field, integer=amount)

    def append_element(self, key: Name, field: Name, element: Value, capacity: int) -> Self:
        return self.add_operation(OperationKind.APPEND, key, field, element, capacity)

    def delete_record(self, key: Name) -> Self:
        return self.add_operation(OperationKind.DELETE_RECORD, key)

    def set_expiry(self, key: Name, seconds: float) -> Self:
        if seconds is None:  # A time to live has no default, and 0 would delete the record.
            raise TypeError("seconds is None; expected a positive number, or call clear_expiry")
        return self.add_operation(
            OperationKind.EXPIRE_AFTER, key, integer=convert_timeout("seconds", seconds))

    def clear_expiry(self, key: Name) -> Self:
        return self.add_operation(OperationKind.EXPIRE_AT, key)

    def get_field(self, key: Name, field: Name) -> Self:
        return self.add_operation(OperationKind.GET, key, field)

    def get_prefix(self, key: Name, field_prefix: Name) -> Self:
        return self.add_operation(OperationKind.GET_PREFIX, key, field_prefix)

    def get_record(self, key: Name) -> Self:
        return self.add_operation(OperationKind.GET_PREFIX, key)

    def get_list_tail(self, key: Name, field: Name, element_count: int) -> Self:
        return self.add_operation(OperationKind.GET_LIST_TAIL, key, field, integer=element_count)

    def get_size(self, key: Name, field: Name) -> Self:
        return self.add_operation(OperationKind.GET_SIZE, key, field)

    def count_prefix(self, key: Name, field_prefix: Name) -> Self:
        return self.add_operation(OperationKind.COUNT_PREFIX, key, field_prefix)

    def get_expiry(self, key: Name) -> Self:
        return self.add_operation(OperationKind.GET_EXPIRY, key)

    def get_time_to_live(self, key: Name) -> Self:
        return self.add_operation(OperationKind.GET_TIME_TO_LIVE, key)

    def scan_keys(self, key_prefix: Name = b"", cursor: bytes = b"", limit: int = 1000) -> Self:
        """List keys. It must be the request's only operation.

        The result's elements are up to limit keys, possibly none, and its value is the next
        cursor, or None after the last key.
        """
        return self.add_operation(OperationKind.SCAN_KEYS, b"", key_prefix, cursor, limit)

    def get_field_range(self, key: Name, field_prefix: Name, selection: Range = Range()) -> Self:
        return self.add_operation(
            OperationKind.GET_FIELD_RANGE, key, field_prefix, selection.encode_range())

    def require_type(self, key: Name, field: Name, field_type: FieldType) -> Self:
        return self.add_operation(OperationKind.REQUIRE_TYPE, key, field, integer=field_type)

    def get_type(self, key: Name, field: Name) -> Self:
        return self.add_operation(OperationKind.GET_TYPE, key, field)

    def get_range(self, key: Name, field: Name, selection: Range = Range()) -> Self:
        return self.add_operation(OperationKind.GET_RANGE, key, field, selection.encode_range())

    def count_range(self, key: Name, field: Name, selection: Range = Range()) -> Self:
        return self.add_operation(OperationKind.COUNT_RANGE, key, field, selection.encode_range())

    def remove_range(self, key: Name, field: Name, selection: Range) -> Self:
        return self.add_operation(OperationKind.REMOVE_RANGE, key, field, selection.encode_range())

    def pop_range(self, key: Name, field: Name, selection: Range) -> Self:
        return self.add_operation(OperationKind.POP_RANGE, key, field, selection.encode_range())

    def keep_range(self, key: Name, field: Name, selection: Range) -> Self:
        return self.add_operation(OperationKind.KEEP_RANGE, key, field, selection.encode_range())

    def add_member(self, key: Name, field: Name, member: Value) -> Self:
        return self.add_operation(OperationKind.ADD_MEMBER, key, field, member)

    def require_member(self, key: Name, field: Name, member: Value) -> Self:
        return self.add_operation(OperationKind.REQUIRE_MEMBER, key, field, member)

    def require_no_member(self, key: Name, field: Name, member: Value) -> Self:
        return self.add_operation(OperationKind.REQUIRE_NO_MEMBER, key, field, member)

    def remove_member(self, key: Name, field: Name, member: Value) -> Self:
        return self.add_operation(OperationKind.REMOVE_MEMBER, key, field, member)

    def get_member(self, key: Name, field: Name, member: Value) -> Self:
        return self.add_operation(OperationKind.GET_MEMBER, key, field, member)

    def set_score(self, key: Name, field: Name, member: Value, score: float,
                  flags: int = 0) -> Self:
        """flags is a combination of ScoreFlag."""
        return self.add_operation(OperationKind.SET_SCORE, key, field,
                                  encode_score(score) + encode_bytes("member", member), flags)

    def increment_score(self, key: Name, field: Name, member: Value, amount: float) -> Self:
        return self.set_score(key, field, member, amount, ScoreFlag.INCREMENT)

    def get_rank(self, key: Name, field: Name, member: Value, is_descending: bool = False) -> Self:
        return self.add_operation(OperationKind.GET_RANK, key, field, member, int(is_descending))

    def push_front(self, key: Name, field: Name, element: Value, capacity: int = 0) -> Self:
        return self.add_operation(OperationKind.PUSH_FRONT, key, field, element, capacity)

    def push_back(self, key: Name, field: Name, element: Value, capacity: int = 0) -> Self:
        return self.add_operation(OperationKind.PUSH_BACK, key, field, element, capacity)

    def set_element(self, key: Name, field: Name, index: int, element: Value) -> Self:
        return self.add_operation(OperationKind.SET_ELEMENT, key, field, element, index)

    def remove_elements(self, key: Name, field: Name, element: Value, max_count: int = 0) -> Self:
        return self.add_operation(OperationKind.REMOVE_ELEMENTS, key, field, element, max_count)

    def set_next_sequence_number(self, key: Name, field: Name, sequence_number: int) -> Self:
        return self.add_operation(
            OperationKind.SET_NEXT_SEQUENCE_NUMBER, key, field, integer=sequence_number)

    def _make_native_request(self) -> NativeRequest:
        count = len(self._operations)
        return NativeRequest((NativeOperation * count)(*self._operations), count, self._is_causal,
                             self._timeout_ms, self._decider, len(self._decider))

    def _make_native_idempotency_key(self) -> NativeIdempotencyKey | None:
        return NativeIdempotencyKey(*self._idempotency_key) if self._idempotency_key else None
