"""The arguments of the operations on collections, as in include/tandemkv/range.h."""

import struct
from dataclasses import dataclass
from enum import IntEnum, IntFlag
from typing import Literal

from .errors import InvalidArgumentError

Bound = int | float | str | bytes | None
_UNITS = ("index", "score", "name", "sequence_number")
_SIGN_BIT = 2**63


class FieldType(IntEnum):
    ABSENT = 0
    BYTES = 1
    LIST = 2
    SET = 3
    SORTED_SET = 4


class ScoreFlag(IntFlag):
    IF_ABSENT = 1
    IF_PRESENT = 2
    IF_GREATER = 4
    IF_LESS = 8
    INCREMENT = 16


def encode_score(score: float) -> bytes:
    """Return 8 bytes that sort like score. The sum turns -0.0 into 0.0."""
    bits = int.from_bytes(struct.pack(">d", score + 0.0))
    return (bits ^ (2**64 - 1) if bits & _SIGN_BIT else bits | _SIGN_BIT).to_bytes(8)


def _encode_varint(value: int) -> bytes:
    output = bytearray()
    while value >= 0x80:
        output.append(value & 0x7F | 0x80)
        value >>= 7
    output.append(value)
    return bytes(output)


def _encode_count(name: str, count: int) -> bytes:
    if not 0 <= count < _SIGN_BIT:
        raise InvalidArgumentError(f"{name}={count}; expected 0 to {_SIGN_BIT - 1}")
    return _encode_varint(2 * count)


@dataclass(frozen=True, slots=True)
class Range:
    """Consecutive items of a list, set or sorted set, or fields of a record.

    The bounds apply first, and None is no bound. Then, in the direction, cursor, offset and limit
    do. An index counts from 0 in that direction, and a negative one from the other end. cursor is
    the value of the previous page's result.
    """

    unit: Literal["index", "score", "name", "sequence_number"] = "index"
    minimum: Bound = None
    maximum: Bound = None
    excludes_minimum: bool = False
    excludes_maximum: bool = False
    is_descending: bool = False
    cursor: bytes = b""
    offset: int = 0
    limit: int = _SIGN_BIT - 1
    deletes_empty_list: bool = False

    def encode_range(self) -> bytes:
        """Return the value of an operation, as in docs/wire-format.md."""
        if self.unit not in _UNITS:
            raise InvalidArgumentError(f"unit={self.unit!r}; expected one of {_UNITS}")
        return b"".join((
            bytes([_UNITS.index(self.unit)]),
            self._encode_bound(self.minimum, self.excludes_minimum),
            self._encode_bound(self.maximum, self.excludes_maximum),
            bytes([self.is_descending]), _encode_varint(len(self.cursor)), self.cursor,
            _encode_count("offset", self.offset), _encode_count("limit", self.limit),
            bytes([self.deletes_empty_list])))

    def _encode_bound(self, bound: Bound, is_exclusive: bool) -> bytes:
        if bound is None:
            return b"\0\0"
        if self.unit == "name" and isinstance(bound, (str, bytes)):
            data = bound.encode() if isinstance(bound, str) else bound
        elif self.unit == "score" and isinstance(bound, (int, float)):
            data = encode_score(bound)
        elif self.unit != "name" and isinstance(bound, int) and -_SIGN_BIT <= bound < _SIGN_BIT:
            data = (bound + _SIGN_BIT).to_bytes(8)
        else:
            raise InvalidArgumentError(f"{bound!r} is no bound of a range with unit={self.unit!r}")
        return bytes([2 if is_exclusive else 1]) + _encode_varint(len(data)) + data
