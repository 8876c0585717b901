"""Takes the plant's events in time, and hands them to the nodes as fast as the server can."""
import asyncio
import threading
import time
from collections import deque
from contextlib import suppress

from .._native import Reading
from ..plant import Event, Plant
from ..records import FailSafe, FlowStatus, PlantChange
from ._writes import Position
from .nodes import Nodes
from .tags import NOTHING, Sample, Tag
from .writes import sample_of

TURN_S = 0.02
# Once readings have waited this long, only each flow's latest is served.
LONGEST_WAIT_S = 0.2
REVIEW_S = 0.1


class Feed:
    def __init__(self, plant: Plant, nodes: Nodes) -> None:
        self._plant = plant
        self._nodes = nodes
        self._subscribed: set[str] = set()
        self._waiting: deque[Event | Position] = deque()
        self._failed_safe: set[str] = set()
        self._late_readings = 0
        self._serials: dict[str, int] = {}
        self._doubted: set[str] = set()  # The flows whose next reading may follow one that this server has missed.

    def show(self, position: Position) -> None:
        """Any thread may call it."""
        self._waiting.append(position)

    async def start(self) -> None:
        await self._follow_lists()
        threading.Thread(target=self._take, daemon=True).start()

    def _take(self) -> None:
        """A reading that is not taken within its deadline is lost, so this thread does nothing else."""
        with suppress(ConnectionError):
            for event in self._plant.events():
                self._waiting.append(event)

    async def run(self) -> None:
        turn_at = review_at = time.monotonic()
        while True:
            await asyncio.sleep(TURN_S)
            is_behind = time.monotonic() - turn_at > LONGEST_WAIT_S
            turn_at = time.monotonic()
            await self._serve([self._waiting.popleft() for _ in range(len(self._waiting))], is_behind)
            if turn_at >= review_at:
                review_at = turn_at + REVIEW_S
                self._review_fail_safes()
                await self._nodes.publish_codes()

    async def _serve(self, events: list[Event | Position], is_behind: bool) -> None:
        latest = {event.flow: event for event in events if isinstance(event, Reading)} if is_behind else {}
        late_before, self._late_readings = self._late_readings, self._plant.late_readings
        has_missed = is_behind or self._late_readings > late_before
        for event in events:
            if isinstance(event, PlantChange):
                await self._follow_lists()
            elif isinstance(event, Position):
                await self._show(event)
            elif (tag := self._nodes.tags.get(getattr(event, "flow", ""))) is None:
                continue
            elif isinstance(event, Reading):
                if latest.get(event.flow, event) is event:
                    tag.sample = _sample_of(event, tag)
                    await self._nodes.publish(tag, self._follows_loss(event, has_missed))
            elif isinstance(event, FlowStatus):
                tag.status = event
                await self._nodes.publish_properties(tag)
            elif isinstance(event, FailSafe) and self._has_failed_safe(event.flow):
                self._failed_safe.add(event.flow)
                tag.sample = Sample(event.values, event.time, "fail_safe")
                await self._nodes.publish(tag)
        if has_missed:
            self._doubted = set(self._serials)

    def _follows_loss(self, reading: Reading, has_missed: bool) -> bool:
        """A gap in the serials is the radio's unless the server has missed readings since the flow's last one."""
        is_doubted = has_missed or reading.flow in self._doubted
        self._doubted.discard(reading.flow)
        last, self._serials[reading.flow] = self._serials.get(reading.flow, reading.serial), reading.serial
        return is_doubted and reading.serial > last + 1

    async def _show(self, position: Position) -> None:
        if tag := self._nodes.tags.get(f"{position.area}:{position.valve}" if position.area else position.valve):
            sample = sample_of(position, tag)
            # The valve may have failed safe since, or obeyed another caller.
            if not (tag.sample.time and sample.time and tag.sample.time > sample.time):
                tag.sample = sample
                await self._nodes.publish(tag)

    async def _follow_lists(self) -> None:
        flows = self._plant.flows()
        await self._nodes.follow(flows)
        self._subscribed &= self._nodes.tags.keys()
        if added := self._nodes.tags.keys() - self._subscribed:
            # If the lists have changed again, another PlantChange is on its way.
            with suppress(ValueError):
                self._plant.subscribe(*added)
                self._subscribed |= added

    def _has_failed_safe(self, flow: str) -> bool:
        try:
            return self._plant.status(flow).failed_safe
        except ValueError:
            return False

    def _review_fail_safes(self) -> None:
        """No event says that a valve has obeyed another controller."""
        for flow in [flow for flow in self._failed_safe if not self._has_failed_safe(flow)]:
            self._failed_safe.remove(flow)
            if (tag := self._nodes.tags.get(flow)) and tag.sample.quality == "fail_safe":
                tag.sample = NOTHING


def _sample_of(reading: Reading, tag: Tag) -> Sample:
    sampled = time.monotonic() - reading.age
    quality = "fault" if reading.fault else "good" if reading.state == "admitted" else "degraded"
    return Sample(reading.values, reading.time, quality, *tag.ends_of(sampled))
