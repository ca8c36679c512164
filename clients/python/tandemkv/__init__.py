"""Client for TandemKV. docs/client-api.md in the repository describes the semantics."""

from .async_client import AsyncClient, AsyncSession, AsyncSubscription
from .blocking_client import Client, Session, Subscription
from .errors import (
    ConditionFailedError,
    ConflictError,
    DuplicateError,
    IndeterminateError,
    InvalidArgumentError,
    LocalIoError,
    OverloadedError,
    RolledBackError,
    TandemKVError,
    UnauthorizedError,
    UnavailableError,
)
from .notification import Change, ChangeKind, Notification, NotificationKind
from .ranges import FieldType, Range, ScoreFlag
from .reply import Item, OperationResult, Reply
from .request import OperationKind, Request

__all__ = [
    "AsyncClient",
    "AsyncSession",
    "AsyncSubscription",
    "Change",
    "ChangeKind",
    "Client",
    "ConditionFailedError",
    "ConflictError",
    "DuplicateError",
    "FieldType",
    "IndeterminateError",
    "InvalidArgumentError",
    "Item",
    "LocalIoError",
    "Notification",
    "NotificationKind",
    "OperationKind",
    "OperationResult",
    "OverloadedError",
    "Range",
    "Reply",
    "Request",
    "RolledBackError",
    "ScoreFlag",
    "Session",
    "Subscription",
    "TandemKVError",
    "UnauthorizedError",
    "UnavailableError",
]
