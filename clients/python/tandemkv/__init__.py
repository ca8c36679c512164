"""Client for TandemKV. docs/client-api.md in the repository describes the semantics."""

from .async_client import AsyncClient, AsyncSession
from .blocking_client import Client, Session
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
from .reply import OperationResult, Reply
from .request import OperationKind, Request

__all__ = [
    "AsyncClient",
    "AsyncSession",
    "Client",
    "ConditionFailedError",
    "ConflictError",
    "DuplicateError",
    "IndeterminateError",
    "InvalidArgumentError",
    "LocalIoError",
    "OperationKind",
    "OperationResult",
    "OverloadedError",
    "Reply",
    "Request",
    "RolledBackError",
    "Session",
    "TandemKVError",
    "UnauthorizedError",
    "UnavailableError",
]
