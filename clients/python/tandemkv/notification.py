"""Notifications of subscriptions, and their conversion from the C API."""

import enum
from dataclasses import dataclass

from . import _native
from .errors import ERROR_CLASSES, TandemKVError
from .reply import _read_array, _view_memory


class ChangeKind(enum.IntEnum):
    """As in tandemkv/notification.h."""

    SET = 1
    DELETE_FIELD = 2
    DELETE_RECORD = 3
    EXPIRE_RECORD = 4
    SET_EXPIRY = 5
    APPEND = 6
    TRIM_LIST = 7
    ADD_MEMBER = 8
    SET_SCORE = 9
    REMOVE_MEMBER = 10
    SET_ELEMENT = 11
    REMOVE_ELEMENT = 12


class NotificationKind(enum.IntEnum):
    """After SUBSCRIBED and GAP, read the record. A failure is raised as a TandemKVError."""

    SUBSCRIBED = 1
    CHANGED = 2
    GAP = 3


@dataclass(slots=True)
class Change:
    """One step of a write."""

    kind: ChangeKind
    field: bytes = b""
    value: bytes = b""
    integer: int = 0
    score: float = 0


@dataclass(slots=True)
class Notification:
    """index is a position in the log of the key's shard. Only CHANGED has changes."""

    kind: NotificationKind
    key: bytes
    index: int
    changes: list[Change]


def read_notification(address: int) -> Notification | TandemKVError:
    """Copy the TandemkvNotification at address."""
    (kind, code, message, message_size, key, key_size, index, changes, change_count
     ) = _native.NOTIFICATION_LAYOUT.unpack_from(_view_memory(address))
    if code != 0:
        return ERROR_CLASSES.get(code, TandemKVError)(
            _view_memory(message)[:message_size].decode(errors="replace"))
    return Notification(NotificationKind(kind), _view_memory(key)[:key_size], index, [
        Change(ChangeKind(change_kind), _view_memory(field)[:field_size],
               _view_memory(value)[:value_size], *numbers)
        for change_kind, field, field_size, value, value_size, *numbers
        in _read_array(_native.CHANGE_LAYOUT, changes, change_count)])
