"""The blocking interface."""

import logging
import math
import threading
import time
from collections.abc import Callable
from typing import Self

from . import _native
from ._calls import OUTCOME_USER_DATA, Call, EventRouter, PendingCall, user_data_values
from ._gevent_waiter import GeventWaiter, uses_gevent
from ._handles import ClientHandle, SessionHandle, SubscriptionHandle
from .errors import TandemKVError
from .notification import Notification
from .reply import Reply, get_token
from .request import Request

# Python runs signal handlers only between native calls.
_MAX_NATIVE_WAIT_MS = 50
# An exception from a signal handler can stop the hub's watcher, which the next wait starts again.
_MAX_GEVENT_WAIT_SECONDS = 1
_CALLBACK_TIMEOUT_SECONDS = 2  # A callback may need a lock that the caller of close holds.


class Session(SessionHandle):
    """A session whose methods block, without the GIL, and raise TandemKVError on failure.

    KeyboardInterrupt ends a call but not its request, which may still be applied.
    """

    _client: "Client"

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
        address = self._get_address()
        router = self._client._router
        pending_call = PendingCall(self._interruptions)
        try:
            router.submit_call(address, call, pending_call)
            while pending_call.event is None:
                self._client._wait_for_event(pending_call.user_data, lambda: pending_call.event)
            if router.cancelled_calls and not uses_gevent():  # A hub routes all events.
                for user_data in tuple(router.cancelled_calls):
                    while router.route_matching_event(user_data, 0):
                        pass
            return self._interruptions.deliver_reply(pending_call.event)
        finally:
            pending_call.is_awaited = False
            if pending_call.user_data in router.calls:
                router.cancelled_calls[pending_call.user_data] = pending_call


class Subscription(SubscriptionHandle):
    """An iterator over notifications, which blocks without the GIL. Any thread may close it."""

    _client: "Client"

    def __init__(self, client: "Client", key: str | bytes) -> None:
        self._user_data = next(user_data_values)
        super().__init__(client, key, self._user_data if uses_gevent() else 0)

    def close(self) -> None:
        """End the subscription, and any iteration over it."""
        super().close()
        self._client._gevent_waiter.notify_arrival(self._user_data)

    def take_notification(self, timeout: float | None = None) -> Notification:
        """Return the next notification. Raises TimeoutError after timeout seconds, and
        TandemKVError once the subscription has ended."""
        deadline = math.inf if timeout is None else time.monotonic() + timeout
        while True:
            remaining_seconds = max(0, deadline - time.monotonic())
            if uses_gevent():
                self._client._wait_in_greenlet(self._user_data, self._poll_address,
                                               remaining_seconds)
            else:
                self._take_address(math.ceil(min(remaining_seconds * 1000, _MAX_NATIVE_WAIT_MS)))
            if notification := self._consume_address():
                return notification
            if remaining_seconds == 0:
                raise TimeoutError(f"no notification arrived within timeout={timeout}")

    def _poll_address(self) -> bool:
        self._take_address(0)
        return bool(self._taken_addresses or self._notifications or self._error)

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
        return Subscription(self, key)

    def close(self) -> None:
        """Fail unanswered and later requests, close the connections, and await the callbacks."""
        _native.close_client(self._get_address())
        if self._event_thread is not threading.current_thread():
            self._finish_callbacks()
        self._stops_when_idle = True

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _start_event_delivery(self) -> None:
        self._stops_when_idle = False
        self._callback_count = 0
        self._gevent_waiter = GeventWaiter()
        self._router = EventRouter(self._get_address(), self._gevent_waiter.notify_arrival)
        self._event_thread: threading.Thread | None = None
        if (self._on_lost_writes, self._on_resolved, self._on_warning) != (None, None, None):
            self._event_thread = threading.Thread(target=self._deliver_events, name="tandemkv",
                                                  daemon=True)
            self._event_thread.start()

    def _wait_in_greenlet(self, user_data: int, is_ready: Callable[[], object],
                          timeout_seconds: float = math.inf) -> None:
        self._gevent_waiter.wait_for_arrival(
            _native.get_event_descriptor(self._get_address()), self._route_all_events, user_data,
            is_ready, min(timeout_seconds, _MAX_GEVENT_WAIT_SECONDS))

    def _route_all_events(self) -> None:
        # A hub's reference to this method keeps self alive. Its watcher also survives fork().
        if self._is_inherited():
            self._gevent_waiter.end_waits()
        else:
            self._router.route_all_events()

    def _wait_for_event(self, user_data: int, is_ready: Callable[[], object]) -> None:
        if uses_gevent():
            self._wait_in_greenlet(user_data, is_ready)
        else:
            self._router.route_matching_event(user_data, _MAX_NATIVE_WAIT_MS)

    def _finish_callbacks(self) -> None:
        # The last events may report lost writes, and the program's exit would end their thread.
        if self._event_thread is None:
            return
        self._stops_when_idle = True
        self._gevent_waiter.notify_arrival(OUTCOME_USER_DATA)
        previous_count = None
        while self._event_thread.is_alive() and previous_count != self._callback_count:
            previous_count = self._callback_count
            self._event_thread.join(_CALLBACK_TIMEOUT_SECONDS)
        if self._event_thread.is_alive():
            super()._finish_callbacks()
        else:
            self._deliver_events()  # An exit handler may have used the client since it ended.

    def _deliver_events(self) -> None:
        outcomes = self._router.outcomes
        while not self._is_inherited():  # Under gevent, this thread survives fork().
            stops_when_idle = self._stops_when_idle
            try:
                if outcomes:
                    self._callback_count += 1
                    self._report_outcome(outcomes.popleft())
                elif not stops_when_idle:
                    self._wait_for_event(OUTCOME_USER_DATA,
                                         lambda: outcomes or self._stops_when_idle)
                elif not self._router.route_matching_event(OUTCOME_USER_DATA, 0):
                    return
            except BaseException:  # Also SystemExit and gevent.Timeout.
                logging.getLogger("tandemkv").exception("a client callback raised an exception")
        if uses_gevent():
            threading.Event().wait()  # The child has forgotten this thread, whose end would fail.
