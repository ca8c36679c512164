"""Ownership of the C API's clients and sessions, common to the blocking and asyncio interfaces."""

import atexit
import functools
import inspect
import math
import multiprocessing.util
import os
import sys
import threading
import weakref
from collections.abc import Callable
from typing import NoReturn, Self

from . import _native
from ._calls import OUTCOME_USER_DATA, EventRouter, SessionInterruptions, append_result
from .errors import ERROR_CLASSES, InvalidArgumentError, TandemKVError
from .notification import Notification, read_notification
from .reply import Event, Reply
from .request import check_range, convert_timeout, encode_bytes

_clients = weakref.WeakSet["ClientHandle"]()
_process_id = os.getpid()
_is_exiting = False
_exiting_clients: list["ClientHandle"] = []  # These must not be freed.


def _record_fork() -> None:
    global _process_id
    _process_id = os.getpid()
    _clients.clear()


def _finish_all_callbacks() -> None:
    global _is_exiting
    _is_exiting = True
    for client in tuple(_clients):
        client._finish_callbacks()
        client._close_at_exit()


def _close_clients_of_worker() -> None:
    """A forked worker of multiprocessing ends with os._exit, which runs no exit handler. Up to
    Python 3.12 this runs before it joins its other threads, which may still write."""
    def close_clients() -> None:
        while threads := [thread for thread in threading.enumerate() if not thread.daemon
                          and thread.is_alive() and thread is not threading.current_thread()]:
            threads[0].join()
        for client in tuple(_clients):
            if client._addresses:
                _native.close_client(client._get_address())
                client._finish_callbacks()

    if not threading.main_thread().is_alive():
        close_clients()
    elif _clients:
        threading.Thread(target=close_clients, daemon=False).start()


@functools.cache
def _register_worker_exit(process_id: int) -> None:
    """Take effect once for each process_id."""
    multiprocessing.util.Finalize(None, _close_clients_of_worker, exitpriority=0)


os.register_at_fork(after_in_child=_record_fork)
# A worker of the fork server imports its modules, which may open clients, before it is a worker.
multiprocessing.util.register_after_fork(_clients, lambda _: _register_worker_exit(os.getpid()))
atexit.register(_finish_all_callbacks)


def _encode_text(name: str, text: str | os.PathLike[str]) -> bytes:
    encoded_text = os.fsencode(text)
    if b"\0" in encoded_text:
        raise InvalidArgumentError(f"{name}={text!r} contains a zero byte")
    return encoded_text


def _convert_to_microseconds(name: str, seconds: float) -> int:
    if not 0 <= seconds < 1e12:
        raise InvalidArgumentError(f"{name}={seconds}; expected a number of seconds from 0")
    return math.ceil(round(seconds * 1e6, 6))


def _print_warning(message: str) -> None:
    print(f"tandemkv: warning: {message}", file=sys.stderr, flush=True)


def _describe_outcome(event: Event) -> str:
    if event.kind == _native.EVENT_LOST_WRITES:
        return f"a failover lost causal writes {event.lost_writes} of session {event.session_id}"
    if event.kind == _native.EVENT_RESOLVED:
        outcome = "was applied" if isinstance(event.outcome, Reply) else f"failed: {event.outcome}"
        return f"request {event.outcome.request_number} of session {event.session_id} {outcome}"
    return str(event.outcome)


class _NativeOwner:
    """Frees the C object in addresses when it is finalized."""

    def __init__(self, addresses: list[int], free: Callable[[int], None]) -> None:
        self._addresses = addresses
        self._free = free

    def __del__(self) -> None:
        self._free(self._addresses.pop())


class NativeHandle:
    """Frees a C object when it is garbage collected. A forked process can neither use nor free it,
    because the client's I/O thread does not exist there."""

    _process_id: int | None = None

    def __init__(self, address: int | None, free: Callable[[int], None]) -> None:
        if address is None:
            message = _native.get_last_error_message().decode(errors="replace")
            raise ERROR_CLASSES[_native.get_last_error_code()](message)
        self._addresses = [address]  # Empty once the object is freed.
        self._free = free
        self._process_id = _process_id

    def __del__(self, is_finalizing: Callable[[], bool] = sys.is_finalizing) -> None:
        # Other finalizers of the same reference cycle may still use the object. A new owner is not
        # part of this collection, so it is finalized after all of them. At exit, daemon threads may
        # still use the object.
        if not is_finalizing() and self._process_id == _process_id:
            self._owner = _NativeOwner(self._addresses, self._free)

    def __copy__(self) -> Self:
        return self

    def __deepcopy__(self, copies: object) -> Self:
        return self

    def __reduce__(self) -> NoReturn:
        raise TypeError(f"a {type(self).__name__} cannot be pickled")

    def _is_inherited(self) -> bool:
        return self._process_id != _process_id

    def _get_address(self) -> int:
        if self._is_inherited():
            raise InvalidArgumentError("the client was opened before fork(); open a new one")
        if not self._addresses:
            raise InvalidArgumentError(f"the {type(self).__name__} was garbage collected")
        return self._addresses[0]


class ClientHandle(NativeHandle):
    """Opens a client. Times are in seconds, and None selects the default of the C++ client.

    config_path is the cluster's configuration file, or node addresses, as a list or separated by
    commas. With addresses, the constructor waits up to default_timeout for a node to answer.
    on_lost_writes(session_id, request_numbers) reports causal writes that a failover lost.
    on_resolved(session_id, outcome) reports the outcome of a request that was indeterminate.
    on_warning(message) gets the warnings that otherwise go to standard error.
    """

    _router: EventRouter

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
        for callback in (on_warning, on_lost_writes, on_resolved):
            if inspect.iscoroutinefunction(callback):
                raise TypeError(f"the callback {callback!r} is never awaited; use a plain function")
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
        _clients.add(self)
        if (multiprocessing.parent_process() is not None
                and multiprocessing.get_start_method(allow_none=True) != "spawn"):
            _register_worker_exit(_process_id)
        if _is_exiting:
            self._close_at_exit()

    def format_metrics(self) -> str:
        """Return this client's metrics in the Prometheus text format."""
        text: bytes = _native.format_metrics(self._get_address())
        return text.decode()

    def _start_event_delivery(self) -> None:
        raise NotImplementedError

    def _close_at_exit(self) -> None:
        """Wait for the causal writes after the interpreter has ended, since later exit handlers
        and finalizers may still write."""
        if self._addresses:
            _exiting_clients.append(self)
            _native.close_client_at_exit(self._get_address())

    def _finish_callbacks(self) -> None:
        """Write to standard error the events that may never reach their callbacks."""
        while self._addresses and self._router.route_matching_event(OUTCOME_USER_DATA, 0):
            pass
        for event in tuple(self._router.outcomes):
            _print_warning(_describe_outcome(event))

    def _report_outcome(self, event: Event) -> None:
        result = None
        if event.kind == _native.EVENT_RESOLVED:
            if self._on_resolved is not None:
                result = self._on_resolved(event.session_id, event.outcome)
        elif event.kind == _native.EVENT_LOST_WRITES and self._on_lost_writes is not None:
            result = self._on_lost_writes(event.session_id, list(event.lost_writes))
        elif self._on_warning is not None:
            result = self._on_warning(_describe_outcome(event))
        else:
            _print_warning(_describe_outcome(event))
        if inspect.iscoroutine(result):
            result.close()
            _print_warning(f"a callback returned a coroutine, which is never awaited: "
                           f"{_describe_outcome(event)}")


class SessionHandle(NativeHandle):
    """One causal order of requests. id names it in the client's callbacks."""

    def __init__(self, client: ClientHandle, token: str | None) -> None:
        encoded_token = None if token is None else _encode_text("token", token)
        super().__init__(_native.open_session(client._get_address(), encoded_token),
                         _native.free_session)
        self._client = client
        self.id: int = _native.get_session_id(self._get_address())
        self._interruptions = SessionInterruptions()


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
        self._notifications: list[Notification] = []  # Converted, and not yet returned.

    def close(self) -> None:
        """End the subscription, and any iteration over it."""
        self._is_closed = True
        _native.close_subscription(self._get_address())

    def _take_address(self, timeout_ms: int) -> None:
        if not self._taken_addresses and not self._notifications:
            append_result(self._taken_addresses, _native.take_notification, self._get_address(),
                          timeout_ms)

    def _consume_address(self) -> Notification | None:
        # As in _calls.py, an exception from a signal handler at any call loses nothing.
        if self._taken_addresses:
            address = self._taken_addresses[0]
            del self._taken_addresses[0]
            try:
                outcome = read_notification(address)
                if isinstance(outcome, Notification):
                    self._notifications += (outcome,)
                else:
                    self._error = outcome
            except BaseException:
                self._taken_addresses[:0] = [address]
                raise
            _native.free_notification(address)
        if self._notifications:
            notification = self._notifications[0]
            del self._notifications[0]
            return notification
        if self._error is not None:
            raise self._error
        return None
