"""Submitted calls, and the routing of the C API's events to them.

An exception from a signal handler, such as KeyboardInterrupt, must not lose a reply. CPython raises
it, and switches threads, only at a call or at the end of a loop's iteration. So statements without
a call between them are atomic, and every other step here can be repeated.
"""

import itertools
from collections import deque
from collections.abc import Callable
from typing import Any

from . import _native
from .errors import RolledBackError, TandemKVError
from .reply import Event, Reply, read_event
from .request import Request

# A request, or a submitting function of the C API that takes a session's address and user_data.
Call = Request | Callable[[int, int], int]

OUTCOME_USER_DATA = 0  # Of the events for the client's callbacks.
user_data_values = itertools.count(1)


def append_result(results: list[int], function: Callable[..., Any], *arguments: object) -> None:
    """Append the result of a native function unless it is 0 or NULL, atomically with the call."""
    results.extend(filter(None, itertools.starmap(function, [arguments])))


class PendingCall:
    """A call, from its submission until its reply is delivered."""

    __slots__ = ("user_data", "interruptions", "request_numbers", "event", "is_awaited")

    def __init__(self, interruptions: "SessionInterruptions") -> None:
        self.user_data = next(user_data_values)
        self.interruptions = interruptions
        self.request_numbers: list[int] = []  # Has one element once the call is submitted.
        self.event: Event | None = None
        self.is_awaited = True

    def has_caller(self) -> bool:
        """Return whether the call can still return or raise its reply."""
        return self.is_awaited


class SessionInterruptions:
    """The interrupting replies of one session that the C API has not acknowledged."""

    __slots__ = ("undelivered_calls", "delivered_numbers")

    def __init__(self) -> None:
        self.undelivered_calls: dict[int, PendingCall] = {}  # By request number.
        self.delivered_numbers: dict[int, None] = {}

    def acknowledge_replies(self, session_address: int) -> None:
        """Let later requests run despite the interruptions that have been raised."""
        for number in tuple(self.delivered_numbers):
            _native.acknowledge_reply(session_address, number)
            self.delivered_numbers.pop(number, None)

    def deliver_reply(self, event: Event) -> Reply:
        """Return the reply or raise its error. If the call whose reply interrupted the session was
        cancelled, this error reports the interruption."""
        error = event.outcome
        if isinstance(error, Reply):
            return error
        number = error.interrupted_by
        call = self.undelivered_calls.get(number)
        if call is None or call.event is None or (
                number != error.request_number and call.has_caller()):
            raise error
        cause = call.event.outcome
        lost_writes = cause.lost_writes if isinstance(cause, RolledBackError) else ()
        rollback = error if isinstance(error, RolledBackError) else None
        if number in self.undelivered_calls:  # Atomic from here to the raise.
            del self.undelivered_calls[number]
            self.delivered_numbers[number] = None
            error.interrupted_by = error.request_number
            if rollback is not None:
                rollback.lost_writes = lost_writes
        raise error


class EventRouter:
    """Takes a client's events. Replies go to their calls, and the callbacks' events to outcomes."""

    def __init__(self, client_address: int, notify_arrival: Callable[[int], None]) -> None:
        self.outcomes: deque[Event] = deque()
        self.calls: dict[int, PendingCall] = {}  # Those without a reply, by user_data.
        self.cancelled_calls: dict[int, PendingCall] = {}  # Those of calls that have no caller.
        self._client_address = client_address
        self._notify_arrival = notify_arrival  # Gets the user_data of each event.
        self._unrouted_addresses: dict[int, int] = {}  # Each is its own key.

    def submit_call(self, session_address: int, call: Call, pending_call: PendingCall) -> None:
        """Submit call, whose reply will be stored in pending_call."""
        pending_call.interruptions.acknowledge_replies(session_address)
        user_data = pending_call.user_data
        try:
            self.calls[user_data] = pending_call
            if isinstance(call, Request):
                append_result(pending_call.request_numbers, _native.submit_request, session_address,
                              call._make_native_request(), call._make_native_idempotency_key(),
                              user_data)
            else:
                append_result(pending_call.request_numbers, call, session_address, user_data)
        finally:
            if not pending_call.request_numbers:
                del self.calls[user_data]

    def route_all_events(self) -> None:
        """Route the events that have arrived."""
        self._repeat_routing()
        while self._take_event(_native.take_event, self._client_address, 0):
            pass

    def route_matching_event(self, user_data: int, timeout_ms: int) -> bool:
        """Route one event with user_data. Returns False if none arrives within timeout_ms."""
        return self._repeat_routing() or self._take_event(
            _native.take_matching_event, self._client_address, user_data, timeout_ms)

    def _repeat_routing(self) -> bool:
        addresses = tuple(self._unrouted_addresses)
        for address in addresses:
            self._take_event(self._unrouted_addresses.pop, address, 0)
        return bool(addresses)

    def _take_event(self, take_address: Callable[..., Any], *arguments: int) -> bool:
        addresses: list[int] = []
        try:
            append_result(addresses, take_address, *arguments)
            if not addresses:
                return False
            self._route_event(read_event(addresses[0]))
        except BaseException:
            if addresses:
                self._unrouted_addresses[addresses[0]] = addresses[0]
            raise
        _native.free_event(addresses[0])
        return True

    def _route_event(self, event: Event) -> None:
        user_data = event.user_data
        if call := self.calls.get(user_data):
            error = event.outcome
            if isinstance(error, TandemKVError) and error.interrupted_by == error.request_number:
                call.interruptions.undelivered_calls[error.request_number] = call
            call.event = event
            del self.calls[user_data]
        self.cancelled_calls.pop(user_data, None)
        self._notify_arrival(user_data)
        if user_data == OUTCOME_USER_DATA:
            self.outcomes += (event,)  # Without a call, so that it is never repeated.
