"""Ownership of the C API's clients and sessions, common to the blocking and asyncio interfaces."""

import math
import os
import weakref
from collections.abc import Callable

from . import _native
from .errors import ERROR_CLASSES, InvalidArgumentError, RolledBackError, TandemKVError
from .notification import Notification, consume_notification
from .reply import Event, Reply
from .request import Request, check_range, convert_timeout, encode_bytes

# A request, or a submitting function of the C API that takes a session's address and user_data.
Call = Request | Callable[[int, int], object]

_process_id = os.getpid()


def _record_fork() -> None:
    global _process_id
    _process_id = os.getpid()


os.register_at_fork(after_in_child=_record_fork)


def _encode_text(name: str, text: str | os.PathLike[str]) -> bytes:
    encoded_text = os.fsencode(text)
    if b"\0" in encoded_text:
        raise InvalidArgumentError(f"{name}={text!r} contains a zero byte")
    return encoded_text


def _convert_to_microseconds(name: str, seconds: float) -> int:
    if not 0 <= seconds < 1e12:
        raise InvalidArgumentError(f"{name}={seconds}; expected a number of seconds from 0")
    return math.ceil(round(seconds * 1e6, 6))


def submit_call(session_address: int, call: Call, user_data: int) -> None:
    if isinstance(call, Request):
        _native.submit_request(session_address, call._make_native_request(),
                               call._make_native_idempotency_key(), user_data)
    else:
        call(session_address, user_data)


def _free_address(free: Callable[[int], None], address: int, process_id: int) -> None:
    if process_id == _process_id:
        free(address)


class NativeHandle:
    """Frees a C object when it is garbage collected. A forked process can neither use nor free it,
    because the client's I/O thread does not exist there."""

    def __init__(self, address: int | None, free: Callable[[int], None]) -> None:
        if address is None:
            message = _native.get_last_error_message().decode(errors="replace")
            raise ERROR_CLASSES[_native.get_last_error_code()](message)
        self._address = address
        self._process_id = _process_id
        # At exit, daemon threads may still use the object.
        weakref.finalize(self, _free_address, free, address, _process_id).atexit = False

    def _get_address(self) -> int:
        if self._process_id != _process_id:
            raise InvalidArgumentError("the client was opened before fork(); open a new one")
        return self._address


class ClientHandle(NativeHandle):
    """Opens a client. Times are in seconds, and None selects the default of the C++ client.

    config_path is the cluster's configuration file, or node addresses, as a list or separated by
    commas. With addresses, the constructor waits up to default_timeout for a node to answer.
    on_lost_writes(session_id, request_numbers) reports causal writes that a failover lost.
    on_resolved(session_id, outcome) reports the outcome of a request that was indeterminate.
    on_warning(message) gets the warnings that otherwise go to standard error.
    """

    def __init__(self, config_path: str | os.PathLike[str] | list[str] | tuple[str, ...], *,
                 default_timeout: float | None = None,
                 max_pending_request_count: int | None = None,
                 credentials_directory: str | os.PathLike[str] = "",
                 use_witnesses: bool = True,
                 uses_reserved_connections: bool = False,
                 batch_interval: float | None = None,
                 slow_request_threshold: float | None = None,
                 on_warning: Callable[[str], object] | None = None,
                 on_lost_writes: Callable[[int, list[int]], object] | None = None,
                 on_resolved: Callable[[int, Reply | TandemKVError], object] | None = None) -> None:
        if isinstance(config_path, (list, tuple)):
            config_path = ",".join(config_path)
        options = _native.NativeOptions(
            convert_timeout("default_timeout", default_timeout),
            0 if max_pending_request_count is None
            else check_range("max_pending_request_count", max_pending_request_count, 1),
            _encode_text("credentials_directory", credentials_directory), not use_witnesses,
            on_lost_writes is not None or on_resolved is not None, defers_delivery=True)
        extended_options = _native.NativeExtendedOptions(
            _convert_to_microseconds("slow_request_threshold", slow_request_threshold or 0),
            0 if batch_interval is None
            else _convert_to_microseconds("batch_interval", batch_interval) or -1,
            on_warning is not None, uses_reserved_connections)
        super().__init__(_native.open_client(_encode_text("config_path", config_path), options,
                                             extended_options), _native.free_client)
        self._on_warning = on_warning
        self._on_lost_writes = on_lost_writes
        self._on_resolved = on_resolved
        self._start_event_delivery()

    def format_metrics(self) -> str:
        """Return this client's metrics in the Prometheus text format."""
        text: bytes = _native.format_metrics(self._get_address())
        return text.decode()

    def _start_event_delivery(self) -> None:
        raise NotImplementedError

    def _report_outcome(self, event: Event) -> None:
        if event.kind == _native.EVENT_LOST_WRITES and self._on_lost_writes is not None:
            self._on_lost_writes(event.session_id, list(event.lost_writes))
        elif event.kind == _native.EVENT_RESOLVED and self._on_resolved is not None:
            self._on_resolved(event.session_id, event.outcome)
        elif event.kind == _native.EVENT_WARNING and self._on_warning is not None:
            self._on_warning(str(event.outcome))


class SessionHandle(NativeHandle):
    """One causal order of requests. id names it in the client's callbacks."""

    def __init__(self, client: ClientHandle, token: str | None) -> None:
        encoded_token = None if token is None else _encode_text("token", token)
        super().__init__(_native.open_session(client._get_address(), encoded_token),
                         _native.free_session)
        self._client = client
        self.id: int = _native.get_session_id(self._address)
        self._discarded_interruptions: dict[int, TandemKVError] = {}  # By request number.

    def _discard_reply(self, event: Event) -> None:
        """Handle the reply to a call that was cancelled. If it interrupted the session, the next
        call fails because of it, and reports it."""
        error = event.outcome
        if isinstance(error, TandemKVError) and error.interrupted_by == error.request_number:
            self._discarded_interruptions[error.request_number] = error

    def _deliver_reply(self, event: Event) -> Reply:
        """Return the reply or raise its error. Only now can the application know of it."""
        if isinstance(event.outcome, Reply):
            return event.outcome
        error = event.outcome
        interrupting_number = error.interrupted_by
        if discarded_error := self._discarded_interruptions.pop(interrupting_number, None):
            error.interrupted_by = error.request_number
            if isinstance(error, RolledBackError) and isinstance(discarded_error, RolledBackError):
                error.lost_writes = discarded_error.lost_writes
        if error.interrupted_by == error.request_number:
            _native.acknowledge_reply(self._address, interrupting_number)
        raise error


class SubscriptionHandle(NativeHandle):
    """The committed changes of one key. It ends when it is closed or garbage collected."""

    def __init__(self, client: ClientHandle, key: str | bytes, user_data: int) -> None:
        encoded_key = encode_bytes("key", key)
        super().__init__(
            _native.subscribe_key(client._get_address(), encoded_key, len(encoded_key), user_data),
            _native.free_subscription)
        self._client = client
        self._is_closed = False
        self._error: TandemKVError | None = None
        self._taken_addresses: list[int] = []

    def close(self) -> None:
        """End the subscription, and any iteration over it."""
        self._is_closed = True
        _native.close_subscription(self._get_address())

    def _take_address(self, timeout_ms: int) -> None:
        # No Python code runs in between, so a pending signal cannot drop the address.
        if not self._taken_addresses:
            self._taken_addresses.extend(
                filter(None, map(_native.take_notification, [self._get_address()], [timeout_ms])))

    def _consume_address(self) -> Notification | None:
        if self._taken_addresses:
            outcome = consume_notification(self._taken_addresses.pop(0))
            if isinstance(outcome, Notification):
                return outcome
            self._error = outcome
        if self._error is not None:
            raise self._error
        return None
