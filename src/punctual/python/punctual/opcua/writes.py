"""Turns one caller's writes into commands, on a connection with that caller's own credential."""
import asyncio
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import UTC, datetime

from asyncua import ua

from ..plant import Plant
from ..valve import Command, CommandError, Valve
from .callers import say
from .nodes import Nodes
from .tags import Sample, Tag

# A new connection listens to the gateways for about a second before it may take a valve.
TIME_TO_TAKE_A_VALVE_S = 2
# The valve stays taken for this long after its watchdog is due, as with Modbus.
RELEASE_DELAY_S = 1
Codes = ua.StatusCodes


@dataclass
class Hold:
    """A valve that is being written."""
    valve: Valve
    tag: Tag
    until: float
    is_new: bool = True
    unconfirmed: deque[tuple[Command, Sample]] = field(default_factory=deque)
    shown: Sample | None = None


class Writer:
    def __init__(self, name: str, connect: Callable[[], Plant], nodes: Nodes) -> None:
        self._name = name
        self._connect = connect
        self._nodes = nodes
        self._plant: Plant | None = None
        self._turn = asyncio.Lock()
        self._holds: dict[str, Hold] = {}
        self._trouble = ""

    async def write(self, commands: dict[Tag, dict[str, float]], may_send: Callable[[], bool]) -> dict[Tag, int]:
        """Gives each valve's status code. A bad one means that nothing was sent to that valve."""
        async with self._turn:
            try:
                if self._plant is None:
                    self._plant = await asyncio.to_thread(self._connect)
            except (ValueError, ConnectionError) as error:
                self._complain(str(error))
                is_denied = isinstance(error, ValueError) or "turn this client away" in str(error)
                return dict.fromkeys(commands, Codes.BadUserAccessDenied if is_denied else Codes.BadNoCommunication)
            plant = self._plant
            codes = {tag: self._open(plant, tag) for tag in commands}
            give_up = time.monotonic() + TIME_TO_TAKE_A_VALVE_S
            # A valve that is being taken holds up none that is held already.
            while waiting := [tag for tag, code in codes.items() if code is None]:
                for tag in waiting:
                    codes[tag] = self._try(plant, tag, commands[tag], may_send(), time.monotonic() < give_up)
                if None in codes.values():
                    await asyncio.sleep(0.01)
            return {tag: code for tag, code in codes.items() if code is not None}

    def _open(self, plant: Plant, tag: Tag) -> int | None:
        name = tag.flow.name
        until = time.monotonic() + (tag.flow.watchdog or 0) + RELEASE_DELAY_S + TIME_TO_TAKE_A_VALVE_S
        if name not in self._holds:
            try:
                self._holds[name] = Hold(plant.valve(name), tag, until)
            except (ValueError, PermissionError, ConnectionError) as error:
                self._complain(str(error))
                return int(Codes.BadUserAccessDenied)
        self._holds[name].until = until
        return None

    def _try(self, plant: Plant, tag: Tag, values: dict[str, float], may_send: bool, may_wait: bool) -> int | None:
        hold = self._holds[tag.flow.name]
        try:
            status = plant.status(tag.flow.name)
            if not status.can_command and hold.is_new and may_wait:
                return None
            hold.is_new = False
            if not status.can_command:
                self._complain(f"{tag.flow.name} can't be commanded: {status.reason or 'it is not in charge'}")
                is_anothers = not status.in_charge and any(each.state == "working" for each in plant.gateways())
                return int(Codes.BadResourceUnavailable if is_anothers else Codes.BadNoCommunication)
            if not may_send:
                return int(Codes.BadServerTooBusy)
            command = hold.valve.send(**values)
            if command.done():
                command.wait()
        except ValueError:
            return int(Codes.BadOutOfRange)
        except (CommandError, ConnectionError):
            return int(Codes.BadNoCommunication)
        now = time.monotonic()
        due = now + (tag.flow.watchdog or 0)
        hold.until = due + RELEASE_DELAY_S
        # A valve may keep its receipts for longer than a period, so writes that come in time keep earlier ones fresh.
        for earlier in [hold.shown, *(sample for _, sample in hold.unconfirmed)]:
            if earlier and now < earlier.stale_at:
                earlier.stale_at, earlier.lost_at = tag.ends_of(now)
        hold.unconfirmed.append((command, Sample(values, datetime.now(UTC), "good", *tag.ends_of(now), due)))
        return int(Codes.GoodCompletesAsynchronously)

    async def review(self) -> None:
        """Call it often. That also shows the plant that the server has not hung."""
        for name, hold in list(self._holds.items()):
            while hold.unconfirmed and hold.unconfirmed[0][0].done():
                await self._settle(hold, *hold.unconfirmed.popleft())
            in_charge = False
            with suppress(ValueError):
                in_charge = self._plant is not None and self._plant.status(name).in_charge
            if not in_charge:
                _doubt(hold)
            is_wanted = hold.is_new or (in_charge and time.monotonic() < hold.until)
            if not is_wanted and not hold.unconfirmed and not self._turn.locked():
                self._holds.pop(name).valve.close()

    async def _settle(self, hold: Hold, command: Command, sample: Sample) -> None:
        try:
            command.wait()
        except CommandError:
            return _doubt(hold)
        shown = hold.tag.sample.time
        if self._nodes.tags.get(hold.tag.flow.name) is hold.tag and not (shown and sample.time and shown > sample.time):
            hold.tag.sample = hold.shown = sample
            await self._nodes.publish(hold.tag)

    def close(self) -> None:
        """Blocks until the gateways have its commands' rows."""
        for hold in self._holds.values():
            _doubt(hold)
        if self._plant:
            self._plant.close()

    def _complain(self, text: str) -> None:
        if text != self._trouble:
            say(f"a write of {self._name} was refused: {text}")
        self._trouble = text


def _doubt(hold: Hold) -> None:
    """The valve may have moved since its last confirmed command."""
    if hold.shown:
        hold.shown.stale_at = 0
