"""Waits for a client's events without blocking the other greenlets of the thread."""

import sys
import weakref
from collections.abc import Callable
from typing import Any


def uses_gevent() -> bool:
    """Return whether threads are greenlets, so that a native wait would stop all of them."""
    monkey = sys.modules.get("gevent.monkey")
    return bool(monkey and monkey.is_module_patched("threading"))


class GeventWaiter:
    """While greenlets wait, their hub watches the client's event descriptor."""

    def __init__(self) -> None:
        # By hub: its watcher, its waiters, and gevent's events by user_data.
        self._watchers: dict[
            Any, tuple[Any, set[object], weakref.WeakValueDictionary[int, Any]]] = {}

    def notify_arrival(self, user_data: int) -> None:
        """End the waits for user_data."""
        for hub, (_, _, arrivals) in tuple(self._watchers.items()):
            if arrival := arrivals.pop(user_data, None):
                if hub is sys.modules["gevent"].get_hub():
                    arrival.set()
                else:  # Event.set can hang if a greenlet of another thread waits.
                    hub.loop.run_callback_threadsafe(arrival.set)

    def end_waits(self) -> None:
        """End all waits of the calling thread."""
        if watch := self._watchers.get(sys.modules["gevent"].get_hub()):
            for user_data in tuple(watch[2]):
                self.notify_arrival(user_data)

    def wait_for_arrival(self, descriptor: int, route_events: Callable[[], None], user_data: int,
                         is_ready: Callable[[], object], timeout_seconds: float) -> None:
        """Unless is_ready(), wait for notify_arrival(user_data), which route_events calls."""
        hub = sys.modules["gevent"].get_hub()
        if hub not in self._watchers:
            self._watchers[hub] = hub.loop.io(descriptor, 1), set(), weakref.WeakValueDictionary()
        watcher, waiters, arrivals = self._watchers[hub]
        waiter = object()
        try:
            waiters.add(waiter)
            arrival = arrivals.setdefault(user_data, sys.modules["gevent.event"].Event())
            route_events()
            if not is_ready():
                watcher.start(route_events)
                arrival.wait(timeout_seconds)
        finally:
            waiters.discard(waiter)
            if not waiters:
                del self._watchers[hub]
                watcher.stop()
                watcher.close()
