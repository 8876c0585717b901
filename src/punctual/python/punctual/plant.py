"""The connection to a plant."""
import os
from collections.abc import Iterator
from datetime import datetime
from typing import Any, Literal

from . import _native
from ._native import Reading, RowKind
from .records import (ChargeChange, FailSafe, Flow, FlowStatus, GatewayStatus, PlantChange, StoredCommand,
                      StoredStatus, StoredValue, microseconds)
from .valve import Valve

Role = Literal["observer", "primary", "standby"]
Event = Reading | FlowStatus | GatewayStatus | ChargeChange | FailSafe | PlantChange


class IncompleteHistory(Exception):
    """Acknowledged rows may be missing. It is raised after the last row that was found."""


def connect(access: str | os.PathLike[str] | None = None, *, role: Role = "observer", timeout: float = 5) -> "Plant":
    """Connects with a client's folder from `punctual credential`, by default that of $PUNCTUAL_ACCESS.

    An observer only reads. A primary or a standby may command, and writes its flows' status into the history.
    Raises ConnectionError if no gateway answers in time, and ValueError for a folder that won't do.
    """
    folder = os.environ.get("PUNCTUAL_ACCESS") if access is None else os.fspath(access)
    if not folder:
        raise ValueError("name a client's folder, or set PUNCTUAL_ACCESS")
    return Plant(_native.Session(folder, role, _duration(timeout)), role)


def _duration(seconds: float) -> float:
    if not seconds <= 1e9:
        raise ValueError(f"{seconds} is not a number of seconds up to 1e9")
    return max(seconds, 0)


class Plant:
    """From `connect`. Any thread may use it, but no child of a fork. A name that the plant lacks raises ValueError."""

    def __init__(self, session: _native.Session, role: Role) -> None:
        self._session = session
        self.role = role

    def __enter__(self) -> "Plant":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes its valves, and waits up to 2 s for the gateways to keep its history.

        Later calls, and those that wait on other threads, raise ConnectionError.
        """
        self._session.close()

    def flows(self) -> list[Flow]:
        return self._session.flows()

    def flow(self, name: str) -> Flow:
        return self._session.flow(name)[1]

    def status(self, flow: str) -> FlowStatus:
        """A flow is pending until it is subscribed to, or opened as a valve."""
        return self._session.status(flow)

    def gateways(self) -> list[GatewayStatus]:
        return self._session.gateways()

    def subscribe(self, *names: str) -> None:
        """Asks for the readings and status of these flows, loops or devices, or else of all that are listed now."""
        self._session.subscribe(names, True)

    def unsubscribe(self, *names: str) -> None:
        """Readings that were sent while a flow was admitted are still given."""
        self._session.subscribe(names, False)

    def readings(self, duration: float | None = None) -> Iterator[Reading]:
        """The readings of the subscribed flows, for so many seconds or for ever: each once, in order and on time.

        One whose deadline passes before the program takes it is dropped, and counts as a miss of its flow.
        """
        return self._session.events(False, None if duration is None else _duration(duration))

    def events(self, duration: float | None = None) -> Iterator[Event]:
        """The same readings, and before them every change that is waiting."""
        return self._session.events(True, None if duration is None else _duration(duration))

    @property
    def late_readings(self) -> int:
        """How many came in time, and were dropped because the program did not take them in time."""
        return self._session.late_readings()

    @property
    def lost_changes(self) -> int:
        """How many `events` will never give, because 100,000 later ones were waiting."""
        return self._session.lost_changes()

    def valve(self, flow: str) -> Valve:
        if self.role == "observer":
            raise PermissionError('an observer may not command valves: connect with role="primary"')
        return Valve(self._session, flow)

    def history(self, flow: str, start: datetime | None = None, end: datetime | None = None) -> Iterator[StoredValue]:
        """A sensor's readings, or a valve's receipts and fail-safe actions, from `start` and before `end`.

        May raise IncompleteHistory.
        """
        return self._rows(flow, RowKind.arrival, start, end)

    def command_history(self, flow: str, start: datetime | None = None,
                        end: datetime | None = None) -> Iterator[StoredCommand]:
        """A valve's commands, with its fail-safe actions among them."""
        return self._rows(flow, RowKind.command, start, end)

    def status_history(self, flow: str, start: datetime | None = None,
                       end: datetime | None = None) -> Iterator[StoredStatus]:
        return self._rows(flow, RowKind.status, start, end)

    def _rows(self, flow: str, kind: RowKind, start: datetime | None, end: datetime | None) -> Iterator[Any]:
        span = microseconds(start), microseconds(end)
        if start and end and start > end:
            raise ValueError("start is later than end")
        serial: int | None = 0
        incomplete = ""
        while serial is not None:
            rows, serial, doubt = self._session.history(flow, kind, *span, serial)
            incomplete = incomplete or doubt
            yield from rows
        if incomplete:
            raise IncompleteHistory(incomplete)
