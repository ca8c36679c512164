"""The blocking interface."""

import itertools
import logging
import math
import sys
import threading
import time
from collections.abc import Callable
from typing import Self

from . import _native
from ._handles import Call, ClientHandle, SessionHandle, SubscriptionHandle, submit_call
from .errors import TandemKVError
from .notification import Notification
from .reply import Event, Reply, consume_event, get_token
from .request import Request

# Python runs signal handlers only between native calls.
_MAX_NATIVE_WAIT_MS = 50
_CALLBACK_TIMEOUT_SECONDS = 2  # A callback may need a lock that the caller of close holds.
_OUTCOME_USER_DATA = 0  # Of the events for the client's callbacks.
_call_ids = itertools.count(1)


def _run_native_wait(wait: Callable[[], None], timeout_ms: int) -> None:
    monkey = sys.modules.get("gevent.monkey")
    if timeout_ms and monkey and monkey.is_module_patched("threading"):
        # Threads are greenlets, and a native wait in one would stop all of them.
        sys.modules["gevent"].get_hub().threadpool.apply(wait)
    else:
        wait()


class Session(SessionHandle):
    """A session whose methods block, without the GIL, and raise TandemKVError on failure.

    KeyboardInterrupt ends a call but not its request, which may still be applied.
    """

    _client: "Client"

    def __init__(self, client: "Client", token: str | None) -> None:
        super().__init__(client, token)
        self._cancelled_call_ids: list[int] = []

    def execute_request(self, request: Request) -> Reply:
        """Run request after the session's earlier ones."""
        return self._run_call(request)

    def flush_writes(self) -> None:
        """Wait until all earlier writes of the session are committed."""
        self._run_call(_native.submit_flush)

    def export_token(self) -> str:
        """Flush, and return a token with which another client continues this session."""
        return get_token(self._run_call(_native.submit_export))

    def _run_call(self, call: Call) -> Reply:
        call_id = next(_call_ids)
        address = self._get_address()
        event = None
        try:
            submit_call(address, call, call_id)
            while event is None:
                event = self._client._wait_for_event(call_id)
        except BaseException:
            self._cancelled_call_ids.append(call_id)
            raise
        for cancelled_id in tuple(self._cancelled_call_ids):
            if discarded_event := self._client._wait_for_event(cancelled_id, timeout_ms=0):
                self._cancelled_call_ids.remove(cancelled_id)
                self._discard_reply(discarded_event)
        return self._deliver_reply(event)


class Subscription(SubscriptionHandle):
    """An iterator over notifications, which blocks without the GIL. Any thread may close it."""

    def take_notification(self, timeout: float | None = None) -> Notification:
        """Return the next notification. Raises TimeoutError after timeout seconds, and
        TandemKVError once the subscription has ended."""
        deadline = math.inf if timeout is None else time.monotonic() + timeout
        while True:
            remaining_ms = (deadline - time.monotonic()) * 1000
            timeout_ms = math.ceil(max(0, min(remaining_ms, _MAX_NATIVE_WAIT_MS)))
            _run_native_wait(lambda: self._take_address(timeout_ms), timeout_ms)
            if notification := self._consume_address():
                return notification
            if timeout_ms == 0:
                raise TimeoutError(f"no notification arrived within timeout={timeout}")

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Notification:
        try:
            if not self._is_closed:
                return self.take_notification()
        except TandemKVError:
            if not self._is_closed:
                raise
        raise StopIteration

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


class Client(ClientHandle):
    """A thread-safe connection to a cluster. Its callbacks run on a thread of their own."""

    def open_session(self, token: str | None = None) -> Session:
        """Begin a session, or continue the one that exported token."""
        return Session(self, token)

    def subscribe_key(self, key: str | bytes) -> Subscription:
        """Subscribe to the committed changes of a record."""
        return Subscription(self, key, 0)

    def close(self) -> None:
        """Fail unanswered and later requests, close the connections, and await the callbacks."""
        _native.close_client(self._get_address())
        self._is_closed = True
        # The last events may report lost writes, and the program's exit would end their thread.
        if self._event_thread is not None and self._event_thread is not threading.current_thread():
            self._event_thread.join(_CALLBACK_TIMEOUT_SECONDS)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _start_event_delivery(self) -> None:
        self._is_closed = False
        self._taken_events: dict[int, int] = {}  # Addresses, by user_data.
        self._event_thread: threading.Thread | None = None
        if (self._on_lost_writes, self._on_resolved, self._on_warning) != (None, None, None):
            self._event_thread = threading.Thread(target=self._deliver_events, name="tandemkv",
                                                  daemon=True)
            self._event_thread.start()

    def _take_event(self, user_data: int, timeout_ms: int) -> None:
        # A pending signal raises as soon as Python code runs, which would drop a returned address.
        # These iterators store it without any Python code in between.
        addresses = map(_native.take_matching_event, [self._address], [user_data], [timeout_ms])
        self._taken_events.update(zip([user_data], filter(None, addresses)))

    def _wait_for_event(self, user_data: int,
                        timeout_ms: int = _MAX_NATIVE_WAIT_MS) -> Event | None:
        _run_native_wait(lambda: self._take_event(user_data, timeout_ms), timeout_ms)
        address = self._taken_events.pop(user_data, None)
        return consume_event(address) if address else None

    def _deliver_events(self) -> None:
        while True:
            was_closed = self._is_closed
            if event := self._wait_for_event(_OUTCOME_USER_DATA):
                try:
                    self._report_outcome(event)
                except Exception:
                    logging.getLogger("tandemkv").exception("a client callback raised an exception")
            elif was_closed:
                return
