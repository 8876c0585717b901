"""Finds out from the gateways which callers' credentials have been revoked, or have passed their end date."""
import asyncio
import re
from collections.abc import Callable
from pathlib import Path

from ..plant import Plant
from .callers import Caller, say

ENDED = re.compile(r"credential (has been revoked|ended at \S+)")


class Credentials:
    """Gateways tell only a credential's own connection, so each caller that is present has one here."""

    def __init__(self, connect: Callable[[Path], Plant]) -> None:
        self.ended: set[Caller] = set()
        self._connect = connect
        self._plants: dict[Caller, Plant] = {}

    async def review(self, present: set[Caller]) -> None:
        for caller in self._plants.keys() - (present - self.ended):
            await asyncio.to_thread(self._plants.pop(caller).close)
        for caller in present:
            if caller.access and (found := ENDED.search(await self._refusals(caller, caller.access))):
                if caller not in self.ended:
                    say(f"{caller.name} is turned away, since its {found[0]}")
                self.ended.add(caller)

    async def _refusals(self, caller: Caller, access: Path) -> str:
        try:
            if caller not in self._plants:
                self._plants[caller] = await asyncio.to_thread(self._connect, access)
                # The operator may have put another credential in its place.
                self.ended.discard(caller)
            return "\n".join(gateway.reason for gateway in self._plants[caller].gateways())
        except (ValueError, ConnectionError) as error:
            return str(error)

    def close(self) -> None:
        for plant in self._plants.values():
            plant.close()
