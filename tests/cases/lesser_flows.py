"""Draws small plants, and flows to add to them that are refused or of the lowest priority."""
import random
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from program import event_text

COLUMNS = "flow,device,direction,period_ms,min_period_ms,deadline_ms,q,priority,payload_bytes"
OPENS_S, ENDS_S = 40, 100
# No flow is admitted at this q.
REFUSED_Q = 0.9999
LESSER_Q = 0.9
NARROW_BAND = "channels = [11, 15, 20]"


@dataclass
class Plant:
    """A line of devices. Its own `flows` have a q of 0.95, and the `lesser` ones another."""
    devices: int
    metres: int
    flows: list[str]
    lesser: list[str]
    radio: str = ""
    events: list[dict[str, Any]] = field(default_factory=list)

    def write(self, folder: Path, with_lesser: bool = True) -> Path:
        (folder / "scenarios").mkdir(parents=True, exist_ok=True)
        (folder / "plant.toml").write_text(f"[radio]\nshadowing_db = 0\n{self.radio}\n")
        places = [f"G{n},gateway,0,{y}" for n, y in enumerate((0, 4, -4), 1)]
        places += [f"D{n},sensor,{n * self.metres},0" for n in range(1, self.devices + 1)]
        (folder / "devices.csv").write_text("\n".join(["device,role,x_m,y_m", *places, ""]))
        lesser = {f"LESSER{n}": row for n, row in enumerate(self.lesser) if with_lesser}
        rows = {f"OWN{n}": row for n, row in enumerate(self.flows)} | lesser
        (folder / "flows.csv").write_text("\n".join([COLUMNS, *(f"{name},{row}" for name, row in rows.items()), ""]))
        events = self.events or ([{"type": "open", "at_s": OPENS_S, "flows": list(lesser)}] if lesser else [])
        (folder / "scenarios/s.toml").write_text(
            f"duration_s = {ENDS_S + 3}\nscore = [{OPENS_S}, {ENDS_S}]\n" + "".join(map(event_text, events)))
        return folder


def flow(device: int, direction: str, period_ms: int, deadline_ms: int, q: float = 0.95, priority: int = 0,
         payload_bytes: int = 5) -> str:
    return f"D{device},{direction},{period_ms},{period_ms},{deadline_ms},{q},{priority},{payload_bytes}"


def own_share(report: dict[str, Any]) -> float:
    """The promised share of the worst class of the plant's own flows."""
    return float(min(row["promised_share"] for row in report["classes"] if row["q"] not in (REFUSED_Q, LESSER_Q)))


def draw(seed: int, refused: bool) -> Plant:
    """The lesser flows are `refused`, at any priority, or else have priority 3 and may be admitted."""
    dice = random.Random(seed)
    devices = dice.randint(3, 6)
    priority = dice.randint(0, 2)
    flows = [flow(dice.randint(2, devices), "down", 250, 120, priority=priority),
             flow(dice.randint(2, devices), "up", dice.choice([50, 100]), 120, priority=priority)]
    directions = dice.choice([["up"], ["down"], ["up", "down"]])
    period_ms, payload_bytes = dice.choice([10, 20, 50, 100]), dice.choice([5, 32, 64])
    deadline_ms = dice.choice([120, 500, 4000])
    terms = (REFUSED_Q, dice.randint(0, 3)) if refused else (LESSER_Q, 3)
    lesser = [flow(dice.randint(1, devices), dice.choice(directions), period_ms, deadline_ms, *terms, payload_bytes)
              for _ in range(dice.choice([1, 3, 10]))]
    return Plant(devices, dice.choice([12, 15, 18]), flows, lesser, dice.choice(["", "", NARROW_BAND]))


REFUSED_VALVES = Plant(6, 15, [flow(6, "down", 250, 120), flow(6, "up", 100, 120)],
                       [flow(6, "down", 50, 1000, REFUSED_Q, 3)] * 10)
REFUSED_SENSOR = Plant(6, 15, [flow(5, "up", 50, 120)], [flow(6, "up", 10, 4000, REFUSED_Q, 3, 64)], NARROW_BAND)
DEAD_VALVES = Plant(6, 18, [flow(5, "up", 100, 120), flow(5, "down", 250, 120)],
                    [flow(6, "down", 250, 4000, LESSER_Q, 3)] * 8,
                    events=[{"type": "power_off", "at_s": OPENS_S, "devices": ["D6"]}])
PRIORITY_2 = [flow(3, "down", 250, 120, priority=2), flow(3, "up", 50, 120, priority=2)]
HEAVY_READINGS = Plant(4, 18, PRIORITY_2[:1], [flow(4, "up", 20, 4000, LESSER_Q, 3, 64)])
HEAVY_VALVES_ON_TRIAL = Plant(4, 15, PRIORITY_2, [flow(4, "down", 10, 500, LESSER_Q, 2, 64)] * 3)
MANY_SENSORS_ON_TRIAL = Plant(4, 15, PRIORITY_2, [flow(4, "up", 20, 4000, LESSER_Q, 2, 64)] * 10)

# There is room for these beside a sensor of priority 0.
EASY_SENSOR = [flow(3, "up", 250, 250)]
FAST_VALVES = Plant(3, 15, EASY_SENSOR, [flow(3, "down", 100, 200, LESSER_Q, 1)] * 8)
BULKY_SENSOR = Plant(3, 15, EASY_SENSOR, [flow(3, "up", 10, 500, LESSER_Q, 1, 40)])

# The sensors of priority 2 are about as many as the line can carry.
FULL_LINE = Plant(6, 20, [flow(6, "up", 50, 120, priority=2)] * 23, [flow(6, "up", 250, 1000, LESSER_Q, 3)] * 8)
