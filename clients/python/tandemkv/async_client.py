"""The asyncio interface."""

import asyncio
from typing import Self

from . import _native
from ._handles import ClientHandle, SessionHandle
from .errors import UnavailableError
from .reply import Event, Reply, consume_event
from .request import Request


class AsyncSession(SessionHandle):
    """A session whose methods are coroutines that raise TandemKVError on failure.

    Cancelling a coroutine does not cancel its request, which may still be applied.
    """

    _client: "AsyncClient"

    async def execute_request(self, request: Request) -> Reply:
        """Run request after the session's earlier ones."""
        future = self._client._create_future()
        _native.submit_request(self._get_address(), request._make_native_request(), id(future))
        return (await future).get_reply()

    async def flush_writes(self) -> None:
        """Wait until all earlier writes of the session are committed."""
        future = self._client._create_future()
        _native.submit_flush(self._get_address(), id(future))
        (await future).get_reply()

    async def export_token(self) -> str:
        """Flush, and return a token with which another client continues this session."""
        future = self._client._create_future()
        _native.submit_export(self._get_address(), id(future))
        return (await future).get_token()


class AsyncClient(ClientHandle):
    """A connection to a cluster, bound to the running event loop, which runs its callbacks."""

    def open_session(self, token: str | None = None) -> AsyncSession:
        """Begin a session, or continue the one that exported token."""
        return AsyncSession(self, token)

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
        self._futures: dict[int, asyncio.Future[Event]] = {}  # By id(), the event's user_data.
        self._is_closed = False
        self._loop.add_reader(_native.get_event_descriptor(self._address), self._deliver_events)

    def _create_future(self) -> asyncio.Future[Event]:
        if self._is_closed:
            raise UnavailableError("the client was closed")
        if asyncio.get_running_loop() is not self._loop:
            raise RuntimeError("the AsyncClient was opened on another event loop")
        future: asyncio.Future[Event] = self._loop.create_future()
        self._futures[id(future)] = future
        return future

    def _deliver_events(self) -> None:
        while address := _native.take_event(self._address, 0):
            event = consume_event(address)
            if event.kind != _native.EVENT_REPLY:
                self._loop.call_soon(self._report_outcome, event)
            elif not (future := self._futures.pop(event.user_data)).cancelled():
                future.set_result(event)
