"""The blocking interface."""

import logging
import threading
from typing import Self

from . import _native
from ._handles import ClientHandle, SessionHandle
from .reply import Reply, consume_event
from .request import Request


class Session(SessionHandle):
    """A session whose methods block, without the GIL, and raise TandemKVError on failure."""

    def execute_request(self, request: Request) -> Reply:
        """Run request after the session's earlier ones."""
        address = _native.execute_request(self._get_address(), request._make_native_request())
        return consume_event(address).get_reply()

    def flush_writes(self) -> None:
        """Wait until all earlier writes of the session are committed."""
        consume_event(_native.flush_writes(self._get_address())).get_reply()

    def export_token(self) -> str:
        """Flush, and return a token with which another client continues this session."""
        return consume_event(_native.export_token(self._get_address())).get_token()


class Client(ClientHandle):
    """A thread-safe connection to a cluster. Its callbacks run on a thread of their own."""

    def open_session(self, token: str | None = None) -> Session:
        """Begin a session, or continue the one that exported token."""
        return Session(self, token)

    def close(self) -> None:
        """Fail unanswered and later requests, and close the connections."""
        _native.close_client(self._get_address())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _start_event_delivery(self) -> None:
        if self._on_lost_writes is not None or self._on_resolved is not None:
            threading.Thread(target=self._deliver_events, name="tandemkv", daemon=True).start()

    def _deliver_events(self) -> None:
        while address := _native.wait_for_event(self._address, -1):
            try:
                self._report_outcome(consume_event(address))
            except Exception:
                logging.getLogger("tandemkv").exception("a client callback raised an exception")
