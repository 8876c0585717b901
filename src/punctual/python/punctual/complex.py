"""The connection to a complex of plants."""
import math
import os
import time
from collections.abc import Iterable, Sequence

from . import _native
from .plant import Plant, Role, _duration, _folder
from .valve import POLL_S

# A subscription needs no lists, but a mistaken name is found at once in those of an area that answers this promptly.
PROMPT_S = 0.25


def connect_complex(access: str | os.PathLike[str] | None = None, *, role: Role = "observer",
                    areas: Sequence[str] = (), timeout: float = 5) -> "ComplexClient":
    """Connects to these areas, or else all, with a folder from `punctual credential COMPLEX NAME`.

    It has `role` in the areas where its credential may command, and observes the others. It returns as soon as one area
    answers, and raises ConnectionError if none does in time. The others join whenever they answer.
    """
    site = ComplexClient(_native.connect_areas(_folder(access), role, list(areas)), role, _duration(timeout))
    while len(lacking := site._unanswered()) == len(site.areas):
        if time.monotonic() >= site._patient_until:
            site.close()
            raise ConnectionError("no area answers" + "".join(f"\n{area}: {why}" for area, why in lacking.items()))
        time.sleep(POLL_S)
    return site


class ComplexClient(Plant):
    """From `connect_complex`. It has the calls of a `Plant`, and no area waits for another.

    A name is `AREA:NAME`, or bare if it is a loop or only one area has it, and every name that it gives has that form.
    A call about an area that has never answered raises ConnectionError, except that `subscribe` takes effect once the
    area does, which a `PlantChange` tells. `flows` and `gateways` leave such areas out: `lacking` names them.
    """

    def __init__(self, sessions: Sequence[_native.Session], role: Role, timeout: float) -> None:
        super().__init__(sessions, role)
        self.areas = [session.area for session in sessions]
        self._patient_until = time.monotonic() + timeout
        self._prompt_until = time.monotonic() + PROMPT_S

    def lacking(self) -> dict[str, str]:
        """The areas that have never answered, each with the reason. One that is lost later has its flows marked."""
        self._await(self._sessions)
        return self._unanswered()

    def unopened(self) -> list[str]:
        """The names that `subscribe` was given, and that wait for lists that have them."""
        return [name for session in self._sessions for name in session.unopened()]

    def _unanswered(self) -> dict[str, str]:
        return {session.area: why for session in self._sessions if (why := session.why_unanswered())}

    def _await(self, sessions: Iterable[_native.Session], until: float = math.inf) -> None:
        for session in sessions:
            while session.is_dialling() and time.monotonic() < min(until, self._patient_until):
                time.sleep(POLL_S)

    def _listed(self) -> Sequence[_native.Session]:
        self._await(self._sessions)
        return self._sessions

    def _locate(self, name: str, kind: _native.NameKind) -> tuple[_native.Session, str]:
        place, bare = _native.split_name(self.areas, name)
        if place is None:
            [place] = _native.locate(self._listed(), name, kind)
        session = self._sessions[place]
        self._await([session])
        if why := session.why_unanswered():
            raise ConnectionError(f"{session.area}: {why}")
        return session, bare

    def _locate_all(self, name: str) -> list[tuple[_native.Session, str]]:
        place, bare = _native.split_name(self.areas, name)
        places = _native.locate(self._listed(), name, _native.NameKind.any) if place is None else [place]
        sessions = [self._sessions[each] for each in places]
        self._await(sessions, self._prompt_until)
        return [(session, bare) for session in sessions]
