"""One exception class per error code."""

from collections.abc import Sequence


class TandemKVError(Exception):
    """Base class. request_number is 0 unless the error is the reply to a request.

    interrupted_by is the request whose error interrupted the session, or 0. If it equals
    request_number, this error did: the session's later calls that were made before it fail too.
    """

    request_number: int = 0
    interrupted_by: int = 0
    is_repeat: bool = False  # The error is that of an earlier request with the idempotency key.


class ConditionFailedError(TandemKVError):
    """The condition at failed_operation_index was false. Nothing was applied."""

    failed_operation_index: int = 0


class ConflictError(TandemKVError):
    """A transaction met locks until its timeout. Nothing was applied."""


class RolledBackError(TandemKVError):
    """A failover lost causal writes of the session, and this request was not applied.

    lost_writes has the request numbers that no earlier error has listed.
    """

    lost_writes: Sequence[int] = ()


class UnavailableError(TandemKVError):
    """The request was certainly not applied."""


class OverloadedError(TandemKVError):
    """The request was certainly not applied."""


class IndeterminateError(TandemKVError):
    """The request may have been applied, or may be applied later."""


class InvalidArgumentError(TandemKVError, ValueError):
    """The request or an option is invalid. Nothing was applied."""


class UnauthorizedError(TandemKVError):
    """The credentials are missing or were refused. Nothing was applied."""


class LocalIoError(TandemKVError):
    """A local file or socket operation failed."""


class DuplicateError(TandemKVError):
    """Another request with the idempotency key was applied. This one was not."""


# The keys are the values of TandemkvErrorCode.
ERROR_CLASSES: dict[int, type[TandemKVError]] = {
    1: ConditionFailedError,
    2: ConflictError,
    3: RolledBackError,
    4: UnavailableError,
    5: OverloadedError,
    6: IndeterminateError,
    7: InvalidArgumentError,
    8: UnauthorizedError,
    9: LocalIoError,
    10: DuplicateError,
}
