"""Which processes a run has, where each is, and what it is told to do."""
import dataclasses
import json
from pathlib import Path
from typing import Any, Self

GATEWAYS = 6
MOST_ALARM_SENSORS = 928
# By this much each area's alarm is larger or smaller than the mean, in turn.
UNEVENNESS = (1.4, 0.6, 1.2, 0.8, 1, 1)
WARM_UP_S = 20


@dataclasses.dataclass(frozen=True)
class Part:
    """A process. Its orders are the JSON that tests/complex_bench reads, without the folders and the time of 0."""
    name: str
    host: str
    access: str
    orders: dict[str, Any]


@dataclasses.dataclass(frozen=True)
class Layout:
    areas: int
    rooms: int
    seconds: int
    alarm_sensors: int
    gateway_hosts: list[str]
    client_hosts: list[str]
    port: int
    faults: bool
    seed: int
    linger_ms: float | None

    @classmethod
    def read(cls, folder: Path) -> Self:
        return cls(**json.loads((folder / "layout.json").read_text()))

    def write(self, folder: Path) -> None:
        (folder / "layout.json").write_text(json.dumps(dataclasses.asdict(self), indent=2) + "\n")

    @property
    def end_s(self) -> int:
        return WARM_UP_S + self.seconds

    @property
    def exit_s(self) -> int:
        """The gateways stay until then, for the historian's questions."""
        return self.end_s + 10 + self.seconds // 10

    @property
    def outage_s(self) -> int:
        return min(20, self.seconds // 6)

    @property
    def kill(self) -> tuple[str, range]:
        """The busiest gateway of the busiest area, and the seconds for which it is dead."""
        at = WARM_UP_S + self.seconds // 5
        return f"{self.names[0]}.GW-1", range(at, at + self.outage_s if self.faults else at)

    @property
    def cut(self) -> tuple[str, range]:
        """An area that shares its room with another if it can, and the seconds for which no client reaches it."""
        at = WARM_UP_S + self.seconds * 2 // 5
        return self.names[2 if self.areas > 3 else 0], range(at, at + self.outage_s if self.faults else at)

    @property
    def names(self) -> list[str]:
        return [f"area-{number + 1:02}" for number in range(self.areas)]

    def room_of(self, area: str) -> int:
        return self.names.index(area) * self.rooms // self.areas + 1

    def clients_of(self, area: str) -> list[str]:
        return [f"primary-{self.room_of(area)}", f"standby-{self.room_of(area)}", "historian"]

    def addresses_of(self, area: str) -> dict[str, str]:
        """An area's gateways follow each other round the hosts, so with six hosts or more no two share one."""
        first = self.names.index(area) * GATEWAYS
        hosts = self.gateway_hosts
        return {f"GW-{place - first + 1}": f"{hosts[place % len(hosts)]}:{self.port + place}"
                for place in range(first, first + GATEWAYS)}

    def traffic_of(self, area: str) -> dict[str, int]:
        number = self.names.index(area)
        sensors = round(self.alarm_sensors * UNEVENNESS[number % len(UNEVENNESS)])
        return {"seed": self.seed * 1000 + number, "alarm_sensors": min(sensors, MOST_ALARM_SENSORS)}

    def parts(self) -> list[Part]:
        times = {"alarm_s": WARM_UP_S, "end_s": self.end_s, "exit_s": self.exit_s}
        tuning = {"linger_s": self.linger_ms / 1000} if self.linger_ms else {}
        cut_area, cut = self.cut
        parts = []
        clients: dict[str, dict[str, Any]] = {}
        for area in self.names:
            cut_orders = {"cut_s": cut.start, "mend_s": cut.stop} if cut and area == cut_area else {}
            for place, (gateway, address) in enumerate(self.addresses_of(area).items()):
                orders = {"role": "gateway", "gateway": place, "area": self.traffic_of(area), **times}
                orders |= cut_orders | tuning
                host = address.rpartition(":")[0]
                parts.append(Part(f"{area}.{gateway}", host, f"gateways/{area}/{gateway}", orders))
            for client in self.clients_of(area):
                clients.setdefault(client, {})[area] = self.traffic_of(area)
        for place, (client, areas) in enumerate(sorted(clients.items())):
            orders = {"role": client.partition("-")[0], "areas": areas, **times}
            parts.append(Part(client, self.client_hosts[place % len(self.client_hosts)], f"clients/{client}", orders))
        return parts
