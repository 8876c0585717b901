"""Hands one caller's writes to the bridges' common rules, which send them with that caller's own credential."""
import asyncio
import itertools
import selectors
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass
from pathlib import Path

from asyncua import ua

from ..records import utc
from . import _writes
from .callers import say
from .tags import Sample, Tag

# A caller's first session waits so long at most for its connection to be fit to take valves.
LONGEST_START_S = 2.5
CLOSING_S = 0.1
CODES: dict[str, int] = {
    "sent": ua.StatusCodes.GoodCompletesAsynchronously,
    "late": ua.StatusCodes.BadServerTooBusy,
    "taken": ua.StatusCodes.BadResourceUnavailable,
    "unreachable": ua.StatusCodes.BadNoCommunication,
    "denied": ua.StatusCodes.BadUserAccessDenied,
    "invalid": ua.StatusCodes.BadOutOfRange,
}


@dataclass(frozen=True)
class Reception:
    """This machine received a request between these two readings of `_writes.now`."""
    earliest: float
    latest: float
    connection: int


class Writer:
    """Any thread may use it. `show` is called on a thread of its own."""

    def __init__(self, name: str, access: Path, show: Callable[[_writes.Position], object]) -> None:
        """Raises ValueError for a folder that won't do."""
        self.has_written = False
        self.closed = threading.Event()
        self._name = name
        self._show = show
        self._has_areas = not (access / "credential.pem").exists()
        self._native = _writes.CallerWrites(str(access))
        self._starts_until = time.monotonic() + LONGEST_START_S
        self._numbers = itertools.count()
        self._awaited: dict[int, Future[tuple[str, str]]] = {}
        self._troubles: dict[str, str] = {}
        threading.Thread(target=self._listen).start()

    def is_starting(self) -> bool:
        return time.monotonic() < self._starts_until

    async def write(self, commands: dict[Tag, dict[str, float]], reception: Reception) -> dict[Tag, int]:
        """Gives each valve's status code. A bad one means that nothing was sent to that valve."""
        self.has_written = True
        ends = {tag: self._begin(tag.flow.name, values, reception) for tag, values in commands.items()}
        codes = {}
        for tag, end in ends.items():
            kind, why = await asyncio.shield(asyncio.wrap_future(end))
            if kind != "sent" and why != self._troubles.get(tag.flow.name):
                say(f"a write of {self._name} to {tag.flow.name} was refused: {why}")
            self._troubles[tag.flow.name] = why
            codes[tag] = CODES[kind]
        return codes

    def _begin(self, flow: str, values: dict[str, float], reception: Reception) -> Future[tuple[str, str]]:
        area, valve = flow.split(":", 1) if self._has_areas and ":" in flow else ("", flow)
        number, end = next(self._numbers), Future[tuple[str, str]]()
        self._awaited[number] = end
        try:
            self._native.write(number, area, valve, [f"{name}={float(value)!r}" for name, value in values.items()],
                               reception.earliest, reception.latest, reception.connection)
        except RuntimeError as error:
            self._end(number, "unreachable", str(error))
        return end

    def _end(self, number: int, kind: str, why: str) -> None:
        if end := self._awaited.pop(number, None):
            end.set_result((kind, why))

    def _listen(self) -> None:
        try:
            with selectors.DefaultSelector() as bell:
                bell.register(self._native, selectors.EVENT_READ)
                while not self.closed.is_set():
                    bell.select(CLOSING_S)
                    if self._native.has_listened():
                        self._starts_until = 0
                    self._pass_on(self._native.take_news())
        except RuntimeError as error:
            say(f"the connection for the writes of {self._name} has failed: {error}")
        finally:
            self.closed.set()
            self._pass_on(self._native.close())
            for number in list(self._awaited):
                self._end(number, "unreachable", "its connection has closed")

    def _pass_on(self, news: list[_writes.End | _writes.Position]) -> None:
        for each in news:
            if isinstance(each, _writes.End):
                self._end(each.write, each.kind, each.why)
            else:
                self._show(each)


def sample_of(position: _writes.Position, tag: Tag) -> Sample:
    ahead = time.monotonic() - _writes.now()
    kinds = {"float": float, "double": float, "bool": bool}
    values = {each.name: kinds.get(each.type, int)(number)
              for each, number in zip(tag.flow.variables, position.numbers)}
    stale_at, lost_at = tag.ends_of(position.written + ahead)
    return Sample(values, utc(position.issued_us), "good", stale_at if position.is_kept_up else 0, lost_at,
                  position.issued + ahead + (tag.flow.watchdog or 0))
