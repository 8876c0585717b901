"""The callers' sockets, on a thread of their own, so that no reader's request can hold a write up.

Python passes from thread to thread after a set time, but from task to task only when a task is done.
"""
import asyncio
import selectors
import threading
from typing import Any

from asyncua.server.binary_server_asyncio import BinaryServer, OPCUAProtocol

from . import _writes
from .channel import Channel

# A request may count as up to twice this older than it is.
LOOK_GAP_S = 0.005


class Watch(selectors.EpollSelector):
    """Looks often enough to know a time before which nothing had come of what a socket now holds."""

    def __init__(self) -> None:
        super().__init__()
        self.came_after = self._looked_at = _writes.now()

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        wait = LOOK_GAP_S if timeout is None else min(timeout, LOOK_GAP_S)
        before = _writes.now()
        ready = super().select(wait)
        self.came_after, self._looked_at = self._looked_at, before if ready else before + wait
        return ready


class Link(OPCUAProtocol):
    """One connection's bytes, and when they came."""
    processor: Channel

    def __init__(self, front: "Front") -> None:
        super().__init__(front.iserver, front._policies, front.clients, front.closing_tasks, front.limits)
        self._watch = front.watch
        self._is_drained = True

    def data_received(self, data: bytes) -> None:
        if self._is_drained and not self._buffer and self.messages.empty() and not self.processor.has_part():
            self.processor.came_after = self._watch.came_after
        self.processor.came_by = _writes.now()
        self._is_drained = len(data) < self.transport.max_size
        super().data_received(data)


class Front(BinaryServer):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.watch = Watch()
        self._loop = asyncio.SelectorEventLoop(self.watch)
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)

    def _make_protocol(self) -> Link:
        return Link(self)

    async def start(self) -> None:
        self._thread.start()
        await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(super().start(), self._loop))

    async def stop(self) -> None:
        """asyncua would wait for every connection to end, also for those that come meanwhile."""
        await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(self._hang_up(), self._loop))
        self._loop.call_soon_threadsafe(self._loop.stop)
        await asyncio.to_thread(self._thread.join)

    async def _hang_up(self) -> None:
        self._server.close()
        for transport in self.iserver.asyncio_transports:
            transport.abort()
        others = asyncio.all_tasks() - {asyncio.current_task()}
        for task in others:
            task.cancel()
        await asyncio.gather(*others, return_exceptions=True)
