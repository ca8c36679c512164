"""The asyncio interface."""

import asyncio
import itertools
import weakref
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any, Self

from . import _native
from ._handles import Call, ClientHandle, SessionHandle, SubscriptionHandle, submit_call
from .errors import OverloadedError, RolledBackError, TandemKVError, UnavailableError
from .notification import Notification
from .reply import Event, Reply, consume_event, get_token
from .request import Request

_subscription_ids = itertools.count(1)


@dataclass(frozen=True, eq=False)
class _Interruption:
    """An error that interrupted a session, and has been raised."""

    request_number: int
    error_class: type[TandemKVError]

    def make_follower_error(self, request_number: int) -> TandemKVError:
        keeps_class = self.error_class in (RolledBackError, OverloadedError)
        error = (self.error_class if keeps_class else UnavailableError)(
            f"the request was not applied, because its coroutine was created before request "
            f"{self.request_number} of its session raised {self.error_class.__name__}")
        error.request_number = request_number
        error.interrupted_by = self.request_number
        return error


class AsyncSession(SessionHandle):
    """A session whose methods return coroutines that raise TandemKVError on failure.

    Cancelling a coroutine does not cancel its request, which may still be applied.
    """

    _client: "AsyncClient"
    _last_interruption: _Interruption | None = None

    def execute_request(self, request: Request) -> Coroutine[Any, Any, Reply]:
        """Run request after the session's earlier ones."""
        return self._run_call(request, None, self._last_interruption)

    def flush_writes(self) -> Coroutine[Any, Any, None]:
        """Wait until all earlier writes of the session are committed."""
        return self._run_call(_native.submit_flush, lambda reply: None, self._last_interruption)

    def export_token(self) -> Coroutine[Any, Any, str]:
        """Flush, and return a token with which another client continues this session."""
        return self._run_call(_native.submit_export, get_token, self._last_interruption)

    # One coroutine without closures, since each object of a pending call adds work for the garbage
    # collector.
    async def _run_call(self, call: Call, convert_reply: Callable[[Reply], Any] | None,
                        known_interruption: _Interruption | None) -> Any:
        # A task starts an iteration after create_task, but the application decided on it earlier.
        missed_interruption = (
            None if self._last_interruption is known_interruption else self._last_interruption)
        future = self._client._create_future(self)
        # An empty request has no effect, and takes the call's number and turn.
        submit_call(self._get_address(), Request() if missed_interruption else call, id(future))
        try:
            event = await future
        except asyncio.CancelledError:
            if future.done() and not future.cancelled():
                self._discard_reply(future.result())
            raise
        if missed_interruption:
            raise missed_interruption.make_follower_error(event.outcome.request_number)
        try:
            reply = self._deliver_reply(event)
        except TandemKVError as error:
            if error.interrupted_by == error.request_number:
                self._last_interruption = _Interruption(error.request_number, type(error))
            raise
        return convert_reply(reply) if convert_reply else reply


class AsyncSubscription(SubscriptionHandle):
    """An asynchronous iterator over notifications. Cancelling a wait loses none."""

    def __init__(self, client: "AsyncClient", key: str | bytes) -> None:
        subscription_id = next(_subscription_ids)
        super().__init__(client, key, subscription_id)
        self._arrival = client._arrivals[subscription_id] = asyncio.Event()

    def close(self) -> None:
        """End the subscription, and any iteration over it."""
        super().close()
        self._arrival.set()

    async def take_notification(self) -> Notification:
        """Return the next notification. Raises TandemKVError once the subscription has ended."""
        while True:
            self._take_address(0)
            if notification := self._consume_address():
                return notification
            self._arrival.clear()
            await self._arrival.wait()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Notification:
        try:
            if not self._is_closed:
                return await self.take_notification()
        except TandemKVError:
            if not self._is_closed:
                raise
        raise StopAsyncIteration

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()


class AsyncClient(ClientHandle):
    """A connection to a cluster, bound to the running event loop, which runs its callbacks."""

    def open_session(self, token: str | None = None) -> AsyncSession:
        """Begin a session, or continue the one that exported token."""
        return AsyncSession(self, token)

    def subscribe_key(self, key: str | bytes) -> AsyncSubscription:
        """Subscribe to the committed changes of a record."""
        return AsyncSubscription(self, key)

    def close(self) -> None:
        """Fail unanswered and later requests, and close the connections."""
        self._is_closed = True
        _native.close_client(self._get_address())
        self._loop.remove_reader(_native.get_event_descriptor(self._address))
        self._deliver_events()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()

    def _start_event_delivery(self) -> None:
        self._loop = asyncio.get_running_loop()
        # By the id() of the future, which is the event's user_data.
        self._calls: dict[int, tuple[AsyncSession, asyncio.Future[Event]]] = {}
        self._arrivals = weakref.WeakValueDictionary[int, asyncio.Event]()  # By user_data.
        self._is_closed = False
        self._loop.add_reader(_native.get_event_descriptor(self._address), self._deliver_events)

    def _create_future(self, session: AsyncSession) -> asyncio.Future[Event]:
        if self._is_closed:
            raise UnavailableError("the client was closed")
        if asyncio.get_running_loop() is not self._loop:
            raise RuntimeError("the AsyncClient was opened on another event loop")
        future: asyncio.Future[Event] = self._loop.create_future()
        self._calls[id(future)] = session, future
        return future

    def _deliver_events(self) -> None:
        while address := _native.take_event(self._address, 0):
            event = consume_event(address)
            if event.kind == _native.EVENT_NOTIFICATIONS:
                if arrival := self._arrivals.get(event.user_data):
                    arrival.set()
                continue
            if event.kind != _native.EVENT_REPLY:
                self._loop.call_soon(self._report_outcome, event)
                continue
            session, future = self._calls.pop(event.user_data)
            if future.cancelled():
                session._discard_reply(event)
            else:
                future.set_result(event)
