"""What each caller may see, as the gateways tell its own credential."""
import re
import threading
import time
from collections.abc import Callable
from pathlib import Path

from ..plant import Plant
from ..records import PlantChange
from .callers import Caller, say
from .nodes import Subject, folders_of

ENDED = re.compile(r"credential (has been revoked|ended at \S+)")
REVIEW_S = 0.25
RETRY_S = 1
# A caller that gives up while its credential is being tried finds the answer at its next try.
KEPT_S = 30
# A connection that no gateway accepts hears of no revocation, so its grant lapses after so long.
LAPSE_S = 10


def areas_of(plant: Plant, *, working: bool = True) -> set[str]:
    """Those that have a gateway which works, or else any. A plant by itself is one, without a name."""
    return {gateway.gateway.partition(":")[0] if hasattr(plant, "areas") else ""
            for gateway in plant.gateways() if gateway.state == "working" or not working}


class Grant:
    """Gateways tell only a credential's own connection what it may see, so a grant keeps one, on a thread."""

    def __init__(self, caller: Caller, connect: Callable[[Path], Plant], servers: Plant) -> None:
        self.caller = caller
        self._servers = servers
        self.is_given = caller.access is None
        self.is_decided = self.is_given or bool(caller.objection)
        self.asked_at = time.monotonic()
        self._shown: frozenset[Subject] = frozenset()
        self._closed = threading.Event()
        if caller.objection:
            say(f"{caller.name} is turned away: {caller.objection}")
        elif caller.access:
            threading.Thread(target=self._ask, args=(caller.access, connect)).start()

    def shows(self, subject: Subject) -> bool:
        return self.is_given and (self.caller.access is None or subject in self._shown)

    def close(self) -> None:
        self._closed.set()

    def _ask(self, access: Path, connect: Callable[[Path], Plant]) -> None:
        told = ""
        while not self._closed.is_set():
            try:
                with connect(access) as plant:
                    self._follow(plant)
            except (ValueError, ConnectionError) as error:
                if ended := ENDED.search(str(error)):
                    return say(f"{self.caller.name} is turned away, since its {ended[0]}")
                if not told:
                    say(told := f"{self.caller.name} is turned away until a gateway accepts its credential: {error}")
            finally:
                self.is_given, self.is_decided = False, True
            self._closed.wait(RETRY_S)

    def _follow(self, plant: Plant) -> None:
        has_changed, served_at = True, time.monotonic()
        while not self._closed.is_set():
            if ENDED.search(reasons := "\n".join(gateway.reason for gateway in plant.gateways())):
                self.is_given = False
                raise ConnectionError(reasons)
            if not (areas_of(plant, working=False) - areas_of(plant)) & areas_of(self._servers):
                served_at = time.monotonic()
            elif time.monotonic() - served_at > LAPSE_S:
                self.is_given = False
                raise ConnectionError(f"the gateways serve this server, and not that caller\n{reasons}")
            if has_changed:
                flows = plant.flows()
                paths = [folders_of(flow, hasattr(plant, "areas")) for flow in flows]
                folders = [path[:depth] for path in paths for depth in (1, 2)]
                self._shown = frozenset([*folders, *(flow.name for flow in flows)])
            self.is_given = self.is_decided = True
            has_changed = any([isinstance(event, PlantChange) for event in plant.events(REVIEW_S)])


class Grants:
    def __init__(self, connect: Callable[[Path], Plant], servers: Plant) -> None:
        """`servers` is the server's own connection."""
        self._connect = connect
        self._servers = servers
        self._grants: dict[Caller, Grant] = {}

    def of(self, caller: Caller) -> Grant:
        if caller not in self._grants:
            self._grants[caller] = Grant(caller, self._connect, self._servers)
        self._grants[caller].asked_at = time.monotonic()
        return self._grants[caller]

    def find(self, caller: Caller) -> Grant | None:
        return self._grants.get(caller)

    def close(self, idle_s: float = 0) -> None:
        """Closes the grants that nobody has asked for in so long."""
        for caller, grant in list(self._grants.items()):
            if time.monotonic() - grant.asked_at >= idle_s:
                self._grants.pop(caller).close()
