"""Plants and scenarios, and their files."""
import csv
import json
import tomllib
from collections.abc import Iterable, Sequence
from dataclasses import astuple, dataclass, field, fields
from pathlib import Path

Point = tuple[float, float]
Keys = dict[str, object]


@dataclass(frozen=True)
class Device:
    device: str
    role: str
    x_m: float | None
    y_m: float | None

    @property
    def point(self) -> Point:
        if self.x_m is None or self.y_m is None:
            raise ValueError(f"device {self.device} has no position")
        return self.x_m, self.y_m


@dataclass(frozen=True)
class Flow:
    flow: str
    device: str
    direction: str
    period_ms: float
    min_period_ms: float
    deadline_ms: float
    q: float
    priority: int
    payload_bytes: int = 5
    loop: str = ""


@dataclass
class Plant:
    name: str
    radio: Keys
    devices: list[Device] = field(default_factory=list)
    flows: list[Flow] = field(default_factory=list)

    def add(self, name: str, role: str, point: Point) -> None:
        self.devices.append(Device(name, role, round(point[0], 1), round(point[1], 1)))

    def gateways(self) -> list[Device]:
        return [device for device in self.devices if device.role == "gateway"]


@dataclass
class Scenario:
    comment: str
    keys: Keys
    events: list[Keys]


def toml_lines(keys: Keys) -> str:
    # JSON's numbers, strings and lists are TOML's too.
    return "".join(f"{key} = {json.dumps(value, ensure_ascii=False)}\n" for key, value in keys.items())


def settings_text(keys: Keys, radio: Keys) -> str:
    return f"{toml_lines(keys)}\n[radio]\n{toml_lines(radio)}"


def scenario_text(scenario: Scenario) -> str:
    events = "".join(f"\n[[event]]\n{toml_lines(event)}" for event in scenario.events)
    return f"# {scenario.comment}\n{toml_lines(scenario.keys)}{events}"


def write_csv(file: Path, header: Iterable[str], rows: Iterable[Sequence[object]]) -> None:
    with open(file, "w", newline="", encoding="utf-8") as stream:
        writer = csv.writer(stream, lineterminator="\n")
        writer.writerow(header)
        writer.writerows(rows)


def write_plant(plant: Plant, scenarios: dict[str, Scenario], folder: Path) -> None:
    if (folder / "plant.toml").exists():
        raise FileExistsError(f"{folder} holds a plant already")
    (folder / "scenarios").mkdir(parents=True, exist_ok=True)
    (folder / "plant.toml").write_text(settings_text({"name": plant.name}, plant.radio))
    write_csv(folder / "devices.csv", (column.name for column in fields(Device)), map(astuple, plant.devices))
    write_csv(folder / "flows.csv", (column.name for column in fields(Flow)), map(astuple, plant.flows))
    for name, scenario in scenarios.items():
        (folder / "scenarios" / f"{name}.toml").write_text(scenario_text(scenario))


def read_rows(file: Path, *needed: str) -> list[dict[str, str]]:
    with open(file, newline="", encoding="utf-8-sig") as stream:
        reader = csv.DictReader(stream)
        if not set(needed) <= set(reader.fieldnames or ()):
            raise ValueError(f"{file}:1: this tool reads only plain CSV, with the columns {','.join(needed)}")
        return list(reader)


def coordinate(cell: str | None) -> float | None:
    return float(cell) if cell else None


def read_plant(folder: Path) -> Plant:
    """Reads a plant with plain CSV files, like those in plants/."""
    settings = tomllib.loads((folder / "plant.toml").read_text())
    plant = Plant(settings.get("name", folder.name), settings.get("radio", {}))
    plant.devices = [Device(row["device"], row["role"], coordinate(row.get("x_m")), coordinate(row.get("y_m")))
                     for row in read_rows(folder / "devices.csv", "device", "role")]
    flows = read_rows(folder / "flows.csv", "flow", "device", "direction", "period_ms", "deadline_ms", "q")
    plant.flows = [Flow(row["flow"], row["device"], row["direction"], float(row["period_ms"]),
                        float(row.get("min_period_ms") or row["period_ms"]), float(row["deadline_ms"]),
                        float(row["q"]), int(row.get("priority") or 2), int(row.get("payload_bytes") or 5),
                        row.get("loop") or "")
                   for row in flows]
    return plant
