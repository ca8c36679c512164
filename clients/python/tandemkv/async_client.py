"""The asyncio interface."""

import asyncio
import contextlib
import weakref
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from types import CoroutineType
from typing import Any, Self, cast

from . import _native
from ._calls import Call, EventRouter, PendingCall, user_data_values
from ._handles import ClientHandle, SessionHandle, SubscriptionHandle
from .errors import TandemKVError
from .notification import Notification
from .reply import Reply, get_token
from .request import Request


class _AsyncCall(PendingCall):
    __slots__ = ("coroutine",)

    coroutine: weakref.ref[Coroutine[Any, Any, Any]]

    def has_caller(self) -> bool:
        # A coroutine that is cancelled or dropped before its start runs no code of its own.
        coroutine = cast("CoroutineType[Any, Any, Any] | None", self.coroutine())
        return coroutine is not None and coroutine.cr_frame is not None


class AsyncSession(SessionHandle):
    """A session whose methods submit a request, and return a coroutine that awaits its reply and
    raises TandemKVError on failure.

    Cancelling a coroutine does not cancel its request, which may still be applied.
    """

    _client: "AsyncClient"

    def execute_request(self, request: Request) -> Coroutine[Any, Any, Reply]:
        """Run request after the session's earlier ones."""
        return self._run_call(request, None)

    def flush_writes(self) -> Coroutine[Any, Any, None]:
        """Wait until all earlier writes of the session are committed."""
        return self._run_call(_native.submit_flush, lambda reply: None)

    def export_token(self) -> Coroutine[Any, Any, str]:
        """Flush, and return a token with which another client continues this session."""
        return self._run_call(_native.submit_export, get_token)

    def _run_call(self, call: Call,
                  convert_reply: Callable[[Reply], Any] | None) -> Coroutine[Any, Any, Any]:
        address = self._get_address()
        if self._client._loop.is_closed():
            raise RuntimeError("the event loop of the AsyncClient is closed")
        pending_call = _AsyncCall(self._interruptions)
        coroutine = self._wait_for_reply(pending_call, convert_reply)
        pending_call.coroutine = weakref.ref(coroutine)
        self._client._router.submit_call(address, call, pending_call)
        return coroutine

    async def _wait_for_reply(self, call: _AsyncCall,
                              convert_reply: Callable[[Reply], Any] | None) -> Any:
        if call.event is None:
            await self._client._wait_for_arrival(call.user_data)
        assert call.event is not None
        reply = self._interruptions.deliver_reply(call.event)
        return convert_reply(reply) if convert_reply else reply


class AsyncSubscription(SubscriptionHandle):
    """An asynchronous iterator over notifications. Cancelling a wait loses none."""

    def __init__(self, client: "AsyncClient", key: str | bytes) -> None:
        subscription_id = next(user_data_values)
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
        """Fail unanswered and later requests, and close the connections. Unlike the end of
        `async with`, it blocks the event loop for up to 2 s while causal writes are unconfirmed."""
        self._close_connections()
        self._is_closed = True
        self._loop.remove_reader(_native.get_event_descriptor(self._get_address()))
        self._deliver_events()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, exception_type: object, *details: object) -> None:
        executor = ThreadPoolExecutor(1)  # The jobs of the default one may wait for this close.
        try:
            # A closing coroutine must not wait, and an exiting program has no executor.
            if exception_type is not GeneratorExit:
                with contextlib.suppress(RuntimeError):
                    await asyncio.wrap_future(executor.submit(self._close_connections))
        finally:
            executor.shutdown(wait=False)
            self.close()

    def _close_connections(self) -> None:
        _native.close_client(self._get_address())

    def _start_event_delivery(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._router = EventRouter(self._get_address(), self._notify_arrival)
        # These two are by user_data.
        self._futures: dict[int, asyncio.Future[None]] = {}
        self._arrivals = weakref.WeakValueDictionary[int, asyncio.Event]()
        self._is_closed = False
        self._loop.add_reader(_native.get_event_descriptor(self._get_address()),
                              self._deliver_events)

    def _wait_for_arrival(self, user_data: int) -> asyncio.Future[None]:
        if asyncio.get_running_loop() is not self._loop:
            raise RuntimeError("the request was submitted, but its reply must be awaited on the "
                               "event loop on which the AsyncClient was opened")
        future = self._futures[user_data] = self._loop.create_future()
        if self._is_closed:
            self._deliver_events()
        return future

    def _notify_arrival(self, user_data: int) -> None:
        if future := self._futures.get(user_data):
            if not future.done() and not self._loop.is_closed():
                future.set_result(None)
            del self._futures[user_data]
        elif arrival := self._arrivals.get(user_data):
            arrival.set()

    def _deliver_events(self) -> None:
        try:
            self._router.route_all_events()
            while self._router.outcomes:
                try:
                    self._report_outcome(self._router.outcomes.popleft())
                except Exception as error:
                    self._loop.call_exception_handler(
                        {"message": "a client callback raised an exception", "exception": error})
        except BaseException:
            if not self._loop.is_closed():
                self._loop.call_soon(self._deliver_events)  # The descriptor may not be readable.
            raise
