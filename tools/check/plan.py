"""What goes wrong, and when."""
import csv
import tomllib
from collections.abc import Collection
from dataclasses import dataclass, field
from pathlib import Path

SEATS = ("first-controller", "second-controller")
PROBER, HALF_BLIND, SWEEPER, REVOKED, LIMITED = "prober", "half-blind", "sweeper", "revoked", "limited"
BACKUP = "backup"
MODBUS, MQTT, BROKER = "modbus", "mqtt", "broker"


@dataclass
class Fault:
    """A scenario's event, which may also name a controller's seat, a bridge or the broker, be a gateway's planned
    `stop` or `restart`, make its disk `unwritable` or `full`, `revoke` a client, have a seat `take_over` every valve,
    `apply` a `change` to one device, or make a `backup` of the plant. A `disk` may also come back `damaged`, or with
    the rest of its folder from a `backup` or as provisioned for a `new_machine`."""
    type: str
    at_s: float
    for_s: float
    devices: list[str] = field(default_factory=list)
    disk: str = "kept"
    sides: list[list[str]] = field(default_factory=list)
    loss_db: float = 0
    corrupt: float = 0
    change: str = ""
    # A fault that was played is sure from `at_s` on, and began at most this long before.
    took_s: float = 0

    @property
    def end_s(self) -> float:
        return self.at_s + self.for_s

    def separates(self, one: str, other: str) -> bool:
        """A name on no side reaches all."""
        return sum(one in side or other in side for side in self.sides) == 2

    def splits(self, gateways: Collection[str]) -> bool:
        return sum(any(name in gateways for name in side) for side in self.sides) > 1

    def on_the_air(self) -> bool:
        return self.type in ("obstruct", "loss")


@dataclass
class Plan:
    alarm_flows: list[str]
    alarm_period_ms: float
    alarm_s: float
    stop_s: float
    faults: list[Fault]
    closed_flow: str
    closed_s: tuple[float, float]
    bridged: bool = False
    # A valve that is commanded through Modbus, and not by the controllers.
    written_flow: str = ""
    # What the credential of the limited historian allows, and when it ends.
    limited_flows: list[str] = field(default_factory=list)
    limited_until_s: float = 0

    def of_type(self, *types: str) -> list[Fault]:
        return [fault for fault in self.faults if fault.type in types]

    def credential_end(self, zero_unix_s: float) -> int:
        """As a Unix time. A certificate holds only whole seconds."""
        return int(zero_unix_s + self.limited_until_s)


def rows_of(file: Path) -> list[dict[str, str]]:
    with open(file, newline="", encoding="utf-8") as lines:
        return list(csv.DictReader(lines))


def named(plant: Path, *roles: str) -> list[str]:
    return [row["device"] for row in rows_of(plant / "devices.csv") if row["role"] in roles]


def some(names: list[str], start: int, count: int) -> list[str]:
    return names[start::max(3, len(names) // count)][:count]


def make_plan(plant: Path, short: bool) -> Plan:
    """The alarm is the plant's own. A disk is lost only when the last has been back for the 10 s of its repair.
    The long plan's last 71 s are calm, for marked flows to return in."""
    events = tomllib.loads((plant / "scenarios" / "alarm.toml").read_text())["event"]
    alarm = next(event for event in events if event["type"] == "alarm")
    gateways, valves = named(plant, "gateway"), named(plant, "actuator")
    sensors = sorted({row["device"] for row in rows_of(plant / "flows.csv") if row["flow"] in alarm["flows"]})
    one, two, three = gateways[:3]
    first, second = SEATS
    killed, paused = (some(sensors, start, 2) + some(valves, start, 1) for start in (0, 1))
    cut_off = some(sensors[::-1], 0, 2) + some(valves, 2, 1)
    closed = next(row["flow"] for row in rows_of(plant / "flows.csv")
                  if row["direction"] == "up" and row["flow"] not in alarm["flows"])
    if short:
        faults = [
            Fault("pause", 17, 1, [one]),
            Fault("power_off", 20, 4, killed),
            Fault("pause", 20, 4, paused),
            Fault("power_off", 26, 2, [first]),
            Fault("power_off", 33, 1, [two], disk="empty"),
            Fault("obstruct", 36, 4, cut_off, loss_db=120),
            Fault("power_off", 44, 4, gateways)]
        return Plan(alarm["flows"], alarm["period_ms"], alarm_s=15, stop_s=52, faults=faults, closed_flow=closed,
                    closed_s=(12, 15))
    faults = [
        Fault("loss", 30, 3, gateways + valves, corrupt=0.02),
        *(Fault("restart", at_s, 1, [gateway]) for at_s, gateway in zip((27, 29, 31), gateways)),
        Fault("power_off", 40, 6, [two]),
        Fault("power_off", 55, 6, killed),
        Fault("pause", 55, 4, paused),
        Fault("obstruct", 55, 5, cut_off, loss_db=120),
        *(Fault("power_off", at_s, 1, some(sensors, 2, 1)) for at_s in range(55, 65, 2)),
        Fault("power_off", 68, 4, [first]),
        Fault("pause", 82, 4, [second]),
        Fault("pause", 94, 4, [one]),
        Fault("power_off", 104, 1, [two], disk="empty"),
        Fault("power_off", 115, 1, [three], disk="empty"),
        Fault("power_off", 126, 1, [one], disk="old"),
        Fault("power_off", 137, 4, gateways),
        Fault("stop", 144, 4, [three]),
        # An empty disk is asked about what the first gateway slept through, while the only other copy is out of reach.
        Fault("pause", 150, 4, [one]),
        Fault("pause", 153.7, 5, [three]),
        Fault("power_off", 153.7, 1, [two], disk="empty"),
        # A successor that had lost the budgets with those disks would promise too much in one more outage.
        Fault("power_off", 160, 2, [first]),
        Fault("obstruct", 170, 4, killed + cut_off, loss_db=120)]
    return Plan(alarm["flows"], alarm["period_ms"], alarm_s=25, stop_s=245, faults=faults, closed_flow=closed,
                closed_s=(35, 50))
