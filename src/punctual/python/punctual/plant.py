"""The connection to a plant."""
import os
from collections.abc import Iterator, Sequence
from datetime import datetime
from typing import Any, Literal, Self

from . import _native
from ._native import NameKind, Reading, RowKind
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
    return Plant([_native.Session(_folder(access), role, _duration(timeout))], role)


def _folder(access: str | os.PathLike[str] | None) -> str:
    folder = os.environ.get("PUNCTUAL_ACCESS") if access is None else os.fspath(access)
    if not folder:
        raise ValueError("name a client's folder, or set PUNCTUAL_ACCESS")
    return folder


def _duration(seconds: float) -> float:
    if not seconds <= 1e9:
        raise ValueError(f"{seconds} is not a number of seconds up to 1e9")
    return max(seconds, 0)


class Plant:
    """From `connect`. Any thread may use it, but no child of a fork. A name that the plant lacks raises ValueError."""

    def __init__(self, sessions: Sequence[_native.Session], role: Role) -> None:
        self._sessions = tuple(sessions)
        self.role = role

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes its valves, and waits up to 2 s for the gateways to keep its history.

        Later calls, and those that wait on other threads, raise ConnectionError.
        """
        _native.close(self._sessions)

    def flows(self) -> list[Flow]:
        return [flow for session in self._listed() for flow in session.flows()]

    def flow(self, name: str) -> Flow:
        session, bare = self._locate(name, NameKind.flow)
        return session.flow(bare)[1]

    def status(self, flow: str) -> FlowStatus:
        """A flow is pending until it is subscribed to, or opened as a valve."""
        session, bare = self._locate(flow, NameKind.flow)
        return session.status(bare)

    def gateways(self) -> list[GatewayStatus]:
        return [gateway for session in self._listed() for gateway in session.gateways()]

    def subscribe(self, *names: str) -> None:
        """Asks for the readings and status of these flows, loops or devices, or else of all that are listed now."""
        self._subscribe(names, True)

    def unsubscribe(self, *names: str) -> None:
        """Readings that were sent while a flow was admitted are still given."""
        self._subscribe(names, False)

    def readings(self, duration: float | None = None) -> Iterator[Reading]:
        """The readings of the subscribed flows, for so many seconds or for ever: each once, in order and on time.

        One whose deadline passes before the program takes it is dropped, and counts as a miss of its flow.
        """
        return _native.events(self._sessions, False, None if duration is None else _duration(duration))

    def events(self, duration: float | None = None) -> Iterator[Event]:
        """The same readings, and before them every change that is waiting."""
        return _native.events(self._sessions, True, None if duration is None else _duration(duration))

    @property
    def late_readings(self) -> int:
        """How many came in time, and were dropped because the program did not take them in time."""
        return sum(session.late_readings() for session in self._sessions)

    @property
    def lost_changes(self) -> int:
        """How many `events` will never give, because 100,000 later ones were waiting."""
        return sum(session.lost_changes() for session in self._sessions)

    def valve(self, flow: str) -> Valve:
        if self.role == "observer":
            raise PermissionError('an observer may not command valves: connect with role="primary"')
        session, bare = self._locate(flow, NameKind.flow)
        if session.observes():
            raise PermissionError(f"this credential may not command valves in {session.area}")
        return Valve(session, bare)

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

    def report_refusal(self, detail: str) -> None:
        """For a server that has turned a caller of its own away. The words go into the audit trail."""
        for session in self._sessions:
            session.report_refusal(detail)

    def _listed(self) -> Sequence[_native.Session]:
        """The sessions, once each has had its chance to get its lists."""
        return self._sessions

    def _locate(self, name: str, kind: NameKind) -> tuple[_native.Session, str]:
        """The session that a name belongs to, and what it is called there."""
        return self._sessions[0], name

    def _locate_all(self, name: str) -> list[tuple[_native.Session, str]]:
        """The same for a flow, a device, or a loop that may be in several sessions."""
        return [(self._sessions[0], name)]

    def _subscribe(self, names: Sequence[str], wanted: bool) -> None:
        parts: dict[_native.Session, list[str]] = {}
        for session, bare in [found for name in names for found in self._locate_all(name)]:
            parts.setdefault(session, []).append(bare)
        parts = parts or {session: [] for session in self._sessions}
        if not any([session.subscribe(own, wanted) for session, own in parts.items()]):
            raise ValueError("nothing that is named has readings")

    def _rows(self, flow: str, kind: RowKind, start: datetime | None, end: datetime | None) -> Iterator[Any]:
        reasons: dict[str, None] = {}
        for rows, doubts in self._pages(flow, kind, start, end):
            reasons |= dict.fromkeys(doubts)
            yield from rows
        if reasons:
            raise IncompleteHistory("; ".join(reasons))

    def _pages(self, flow: str, kind: RowKind, start: datetime | None, end: datetime | None,
               serial: int | None = 0) -> Iterator[tuple[list[Any], list[str]]]:
        """The rows from `serial` on, each page with the reasons why some may be missing."""
        span = microseconds(start), microseconds(end)
        if start and end and start > end:
            raise ValueError("start is later than end")
        session, bare = self._locate(flow, NameKind.past_flow)
        while serial is not None:
            rows, serial, doubts = session.history(bare, kind, *span, serial)
            yield rows, [f"{session.area}: {doubt}" if session.area else doubt for doubt in doubts]
