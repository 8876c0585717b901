"""Builds small plants on a grid that fixes their links: one step is a good link, and two are none."""
from dataclasses import dataclass, field
from pathlib import Path

from lesser_flows import COLUMNS

STEP_M = 3.6
GRID = "[radio]\npath_loss_exponent = 8\nshadowing_db = 0\nchannel_spread_db = 1\n"
CROWD_STEPS = 0.45  # Each device of a crowd has about 20 neighbours.


@dataclass(frozen=True)
class Flow:
    direction: str
    period_ms: int
    deadline_ms: int
    q: float
    priority: int
    min_period_ms: int | None = None


@dataclass
class GridPlant:
    """Each flow has a device of its own, and that device's name."""
    radio: str = ""
    devices: list[str] = field(default_factory=list)
    flows: dict[str, Flow] = field(default_factory=dict)

    def add(self, role: str, x: float, y: float) -> str:
        name = f"D{len(self.devices)}"
        self.devices.append(f"{name},{role},{x * STEP_M:.2f},{y * STEP_M:.2f}")
        return name

    def add_gateways(self, y: float, *xs: float) -> list[str]:
        return [self.add("gateway", x, y) for x in xs]

    def add_flow(self, flow: Flow, x: float, y: float) -> None:
        self.flows[self.add("sensor" if flow.direction == "up" else "actuator", x, y)] = flow

    def add_crowd(self, columns: int, rows: int, flows: list[Flow], steps: float = CROWD_STEPS) -> None:
        """Its devices take the flows in turn, column by column."""
        for place in range(columns * rows):
            self.add_flow(flows[place % len(flows)], (place // rows + 0.1) * steps, place % rows * steps)

    def names(self, direction: str) -> list[str]:
        return [name for name, flow in self.flows.items() if flow.direction == direction]

    def write(self, folder: Path) -> None:
        (folder / "plant.toml").write_text(GRID + self.radio)
        (folder / "devices.csv").write_text("\n".join(["device,role,x_m,y_m", *self.devices]))
        rows = [f"{name},{name},{flow.direction},{flow.period_ms},{flow.min_period_ms or flow.period_ms},"
                f"{flow.deadline_ms},{flow.q},{flow.priority},5" for name, flow in self.flows.items()]
        (folder / "flows.csv").write_text("\n".join([COLUMNS, *rows]))
