"""A plant's lists, and the edits that `punctual apply` is given."""
import csv
from pathlib import Path

from check.plan import Fault, rows_of

Row = dict[str, str]
CLOSING_APPLY = "changes/closing.json"
TWIN = "-twin"
LOOSER = 2
# No path is this fast, so the flow must stay as it was.
IMPOSSIBLE_DEADLINE_MS = "1"


class Lists:
    """The rows that are listed now, by name."""

    def __init__(self, plant: Path) -> None:
        self.devices = {row["device"]: {"hardware": "0", **row} for row in rows_of(plant / "devices.csv")}
        self.flows = {row["flow"]: row for row in rows_of(plant / "flows.csv")}
        self.first_devices, self.first_flows = dict(self.devices), dict(self.flows)

    def edit(self, fault: Fault) -> None:
        """A `twin` is a new device beside the one whose name it extends. An `overreach` lasts for one edit."""
        name = fault.devices[0]
        model = name.removesuffix(TWIN)
        device = self.first_devices[model]
        own = {flow: row for flow, row in self.first_flows.items() if row["device"] == model}
        self.flows.update({flow: self.first_flows[flow] for flow, row in self.flows.items()
                           if row["deadline_ms"] == IMPOSSIBLE_DEADLINE_MS})
        match fault.change:
            case "remove":
                del self.devices[name]
                self.flows = {flow: row for flow, row in self.flows.items() if flow not in own}
            case "return" | "tighten":
                self.devices[name] = device
                self.flows.update(own)
            case "replace":
                self.devices[name] = {**device, "hardware": str(int(device["hardware"] or 0) + 1)}
            case "twin":
                self.devices[name] = {**device, "device": name, "x_m": str(float(device["x_m"]) + 1)}
                self.flows.update({flow + TWIN: {**row, "flow": flow + TWIN, "device": name}
                                   for flow, row in own.items()})
            case "loosen":
                self.flows.update({flow: {**row, "deadline_ms": str(LOOSER * float(row["deadline_ms"]))}
                                   for flow, row in own.items()})
            case "overreach":
                self.flows.update({flow: {**row, "deadline_ms": IMPOSSIBLE_DEADLINE_MS} for flow, row in own.items()})

    def write(self, plant: Path) -> None:
        for name, rows in ("devices.csv", self.devices), ("flows.csv", self.flows):
            with open(plant / name, "w", newline="", encoding="utf-8") as file:
                writer = csv.DictWriter(file, list(next(iter(rows.values()))))
                writer.writeheader()
                writer.writerows(rows.values())


def every_flow(plant: Path, changes: list[Fault]) -> dict[str, Row]:
    """All that were ever listed, each with its longest deadline."""
    lists = Lists(plant)
    flows = dict(lists.flows)
    for fault in changes:
        if fault.change in ("twin", "loosen"):
            lists.edit(fault)
            flows.update(lists.flows)
    return flows
