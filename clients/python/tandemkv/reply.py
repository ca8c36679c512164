"""Replies, and their conversion from the C API's events."""

import struct
from collections.abc import Iterable, Mapping, Sequence
from ctypes import c_char, c_uint64
from dataclasses import dataclass
from types import MappingProxyType
from typing import Any, NamedTuple

from . import _native
from .errors import ERROR_CLASSES, ConditionFailedError, RolledBackError, TandemKVError

# Shared, since every container that a reply allocates adds work for the garbage collector.
_NO_FIELDS: Mapping[bytes, bytes] = MappingProxyType({})
# Returns the memory at an address, without a copy. A slice of it is faster than ctypes.string_at.
_view_memory: Any = (c_char * (2**31 - 1)).from_address


class Item(NamedTuple):
    """A member of a set or sorted set, or an element of a list."""

    value: bytes
    score: float
    sequence_number: int


@dataclass(slots=True)
class OperationResult:
    """The result of one operation. A list field's value in fields is its list of elements."""

    value: bytes | None
    elements: Sequence[bytes]
    fields: Mapping[bytes, bytes | Sequence[bytes]]
    is_skipped: bool
    items: Sequence[Item] = ()

    def get_integer(self) -> int | None:
        """Return value as an integer, or None if it is absent. Raises ValueError for other text."""
        return None if self.value is None else int(self.value)


@dataclass(slots=True)
class Reply:
    """The answer to a successful request, with one result per operation."""

    request_number: int
    results: list[OperationResult]
    used_fast_path: bool
    is_repeat: bool = False  # The results are those of an earlier request with the idempotency key.


@dataclass(slots=True)
class Event:
    """A TandemkvEvent."""

    kind: int
    session_id: int
    user_data: int
    lost_writes: Sequence[int]
    outcome: Reply | TandemKVError  # For a warning, an error with its message.


def get_token(reply: Reply) -> str:
    """Return the token in the reply to an export."""
    return (reply.results[0].value or b"").decode()


def _read_array(layout: struct.Struct, address: int, count: int) -> Iterable[tuple[Any, ...]]:
    return layout.iter_unpack(_view_memory(address)[:count * layout.size]) if count else ()


def _read_elements(address: int, count: int) -> list[bytes]:
    return [_view_memory(data)[:size]
            for data, size in _read_array(_native.BYTES_LAYOUT, address, count)]


def _read_fields(address: int, count: int) -> dict[bytes, bytes | list[bytes]]:
    return {
        _view_memory(name)[:name_size]:
            _view_memory(value)[:value_size] if value else _read_elements(elements, element_count)
        for name, name_size, value, value_size, elements, element_count
        in _read_array(_native.FIELD_LAYOUT, address, count)}


def _read_items(event_address: int, result_index: int, count: int) -> list[Item]:
    address = _native.get_items(event_address, result_index)
    return [Item(_view_memory(value)[:size], score, sequence_number)
            for value, size, score, sequence_number
            in _read_array(_native.ITEM_LAYOUT, address, count)]


def _read_results(event_address: int, address: int, count: int) -> list[OperationResult]:
    return [
        OperationResult(_view_memory(value)[:value_size] if value else None,
                        _read_elements(elements, element_count) if element_count else (),
                        _read_fields(fields, field_count) if field_count else _NO_FIELDS,
                        is_skipped,
                        _read_items(event_address, index, item_count) if item_count else ())
        for index, (value, value_size, elements, element_count, fields, field_count, is_skipped,
                    item_count)
        in enumerate(_read_array(_native.RESULT_LAYOUT, address, count))]


def read_event(address: int) -> Event:
    """Copy the TandemkvEvent at address."""
    (kind, code, used_fast_path, is_repeat, session_id, request_number, user_data, message,
     message_size, results, result_count, failed_operation_index, lost_address, lost_count,
     interrupted_by
     ) = _native.EVENT_LAYOUT.unpack_from(_view_memory(address))
    lost_writes = (c_uint64 * lost_count).from_address(lost_address)[:] if lost_count else ()
    if code == 0 and kind != _native.EVENT_WARNING:
        reply = Reply(request_number, _read_results(address, results, result_count),
                      used_fast_path, is_repeat)
        return Event(kind, session_id, user_data, lost_writes, reply)
    error = ERROR_CLASSES.get(code, TandemKVError)(
        _view_memory(message)[:message_size].decode(errors="replace"))
    error.request_number = request_number
    error.is_repeat = is_repeat
    error.interrupted_by = interrupted_by
    if isinstance(error, ConditionFailedError):
        error.failed_operation_index = failed_operation_index
    elif isinstance(error, RolledBackError):
        error.lost_writes = lost_writes
    return Event(kind, session_id, user_data, lost_writes, error)
