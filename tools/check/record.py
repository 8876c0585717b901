"""Reads what the clients wrote down. Times are microseconds from the run's 0."""
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import asdict
from pathlib import Path
from typing import Any, NamedTuple

import audit

from check.bridged import read_bridges
from check.changes import every_flow
from check.plan import BACKUP, SEATS, SWEEPER, Fault, Plan, named
from check.play import DRAIN_S, RECORD_VERSION

Line = tuple[int, list[str]]
Span = tuple[int, int]

TAKE_OVER_LAPSES = 2 * audit.SECOND


def micros(seconds: float) -> int:
    return round(seconds * audit.SECOND)


def span_of(fault: Fault) -> Span:
    return micros(fault.at_s), micros(fault.end_s)


def count_copies(stores: Iterable[Path]) -> dict[str, Counter[str]]:
    """How many of these lists from `punctual stored` have each payload of each flow."""
    copies: dict[str, Counter[str]] = defaultdict(Counter)
    for store in stores:
        for flow, payload in set(audit.read_csv(store, "flow", "payload")):
            copies[flow][sys.intern(payload)] += 1
    return copies


class Diary:
    """Lines by kind and flow, in the order in which they were written."""

    def __init__(self, files: Iterable[Path]) -> None:
        self.lines: dict[tuple[str, str], list[Line]] = defaultdict(list)
        # For each command, when its writer had last gained the valve. That goes by the order of the lines: a command
        # bears the library's reading of the clock, which can be older than a callback that came before it.
        self.reigns: dict[str, dict[str, int]] = defaultdict(dict)
        for file in files:
            gained: dict[str, int] = {}
            asked: dict[str, int] = {}
            since_asking: dict[str, list[str]] = defaultdict(list)
            # A kill may have cut the last line short.
            for line in file.read_text().split("\n")[:-1]:
                kind, time, flow, *fields = line.split("\t")
                self.lines[kind, flow].append((int(time), fields))
                if kind == "charge" and fields == ["gained"]:
                    gained[flow] = int(time)
                    # Commands that follow a `take_over` wait for its votes, unless they still have an old term.
                    if int(time) < asked.pop(flow, -TAKE_OVER_LAPSES) + TAKE_OVER_LAPSES:
                        self.reigns[flow].update(dict.fromkeys(since_asking[flow], int(time)))
                elif kind == "take_over":
                    asked[flow], since_asking[flow] = int(time), []
                elif kind == "charge":
                    since_asking[flow] = []
                elif kind == "command":
                    self.reigns[flow][fields[0]] = gained.get(flow, 0)
                    since_asking[flow].append(fields[0])

    def of(self, kind: str, flow: str) -> list[Line]:
        return self.lines.get((kind, flow), [])


class Life(NamedTuple):
    """One process of a controller."""
    seat: str
    start: int
    end: int
    diary: Diary

    def status_at(self, flow: str, moment: int) -> tuple[str, str]:
        """The state and its cause."""
        told = [(fields[0], fields[1]) for time, fields in self.diary.of("status", flow) if time <= moment]
        return told[-1] if told else ("pending", "none")


class Row(NamedTuple):
    """A row of history, with its interval on the run's clock."""
    payload: str
    code: int
    earliest: int
    latest: int
    text: str


class Answer(NamedTuple):
    """What history said of the span from `since` until `until`."""
    asked: int
    given: int
    since: int
    until: int
    doubt: str
    rows: list[str]


class Backup(NamedTuple):
    """`stores` are the lists of the rows that a restore of it gave each gateway."""
    began: int
    status: int
    stores: list[Path]


class Record:
    def __init__(self, plant: Path, folder: Path) -> None:
        run = json.loads((folder / "run.json").read_text())
        if run["version"] != RECORD_VERSION:
            raise ValueError(f"{folder} is in version {run['version']} of the format")
        machines = [run, *(json.loads(file.read_text()) for file in folder.glob("run-*.json"))]
        faults = [fault for machine in machines for fault in machine["plan"].pop("faults")]
        if (elsewhere := folder / "elsewhere.json").exists():
            faults += json.loads(elsewhere.read_text())
        self.folder = folder
        self.clocks_stepped = any(fault["type"] == "clock_step" for fault in faults)
        self.backups = [Backup(micros(fault["at_s"]), run["backup_status"], sorted((folder / BACKUP).glob("*.csv")))
                        for fault in faults if fault["type"] == "backup"]
        # Neither of these excuses anything.
        faults = [fault for fault in faults if fault["type"] not in ("clock_step", "backup")]
        self.plan = Plan(**run["plan"], faults=sorted((Fault(**fault) for fault in faults), key=lambda f: f.at_s))
        self.zero_unix, self.end = micros(run["zero_unix_s"]), micros(self.plan.stop_s + DRAIN_S)
        self.credential_end = micros(self.plan.credential_end(run["zero_unix_s"])) - self.zero_unix
        self.failed: list[str] = [name for machine in machines for name in machine["failed"]]
        self.processes: int = sum(machine["processes"] for machine in machines)
        self.flows = every_flow(plant, self.plan.of_type("apply"))
        self.gateways = set(named(plant, "gateway"))
        self.last_gateway = named(plant, "gateway")[-1]
        self.devices = Diary((folder / "devices").iterdir())
        self.modbus_clients = Diary((folder / "bridges").glob("*.tsv"))
        self.historians = {file.stem: Diary([file]) for file in sorted((folder / "history").iterdir())}
        self.lives = [life for seat in SEATS for life in self.read_lives(seat, folder / "controllers")]
        self.copies = {micros(float(image.name)): count_copies(image / f"{gateway}.csv" for gateway in self.gateways)
                       for image in (folder / "disks").iterdir()}
        self.bridged = read_bridges(folder / "bridges", self.modbus_clients.of("scan", ""), self.zero_unix)
        alarm = {"type": "alarm", "at_s": self.plan.alarm_s, "flows": set(self.plan.alarm_flows)}
        self.scenario: dict[str, Any] = {"duration_s": self.plan.stop_s + DRAIN_S,
                                         "event": [alarm, *self.openings(), *map(asdict, self.plan.faults)]}
        self.dark, _ = audit.blackouts(self.scenario, self.gateways)

    def openings(self) -> Iterator[dict[str, Any]]:
        """For the flows that their application closes for a while, or that `apply` removes and brings back."""
        gaps = {self.plan.closed_flow: self.plan.closed_s}
        for removal, back in zip(self.changes("remove"), self.changes("return")):
            gaps.update(dict.fromkeys(self.flows_of(removal), (removal.at_s, back.at_s)))
        for flow, (closes, reopens) in gaps.items():
            yield {"type": "open", "flows": {flow}, "at_s": 0, "for_s": closes}
            yield {"type": "open", "flows": {flow}, "at_s": reopens}

    def changes(self, *kinds: str) -> list[Fault]:
        return [fault for fault in self.plan.faults if fault.change in kinds]

    def flows_of(self, fault: Fault) -> list[str]:
        return [name for name, row in self.flows.items() if row["device"] in fault.devices]

    def cut_off(self, seat: str) -> list[tuple[Span, set[str]]]:
        """Each partition that keeps gateways from a controller, and those that it can still reach."""
        reach = [(span_of(fault), {name for name in self.gateways
                                   if not (fault.separates(seat, name) or fault.separates("controller", name))})
                 for fault in self.plan.of_type("partition")]
        return [(span, near) for span, near in reach if near != self.gateways]

    def deaf(self, seat: str) -> list[Span]:
        """When a controller hears no gateway."""
        events = [event for event in self.scenario["event"] if event["type"] != "partition"]
        events += [{"type": "partition", "at_s": start / audit.SECOND, "for_s": (end - start) / audit.SECOND,
                    "sides": [["controller"], self.gateways - near]} for (start, end), near in self.cut_off(seat)]
        return audit.blackouts({**self.scenario, "event": events}, self.gateways)[1]

    def splits(self) -> list[Fault]:
        """The partitions that keep gateways apart."""
        return [fault for fault in self.plan.of_type("partition") if fault.splits(self.gateways)]

    def dark_at(self, seat: str) -> list[Span]:
        """When nothing can be acknowledged to a controller: under two gateways run, or its side has just one."""
        return audit.joined(self.dark + [span_of(fault) for fault in self.splits() for side in fault.sides
                                         if seat in side and len(self.gateways.intersection(side)) == 1])

    def read_lives(self, seat: str, folder: Path) -> list[Life]:
        edges = [0, *(edge for span in self.outages(seat, "power_off") for edge in span), self.end]
        return [Life(seat, start, end, Diary([folder / f"{seat}.{number}.tsv"]))
                for number, (start, end) in enumerate(zip(edges[::2], edges[1::2]), 1)]

    def outages(self, name: str, *types: str) -> list[Span]:
        return [span_of(fault) for fault in self.plan.faults
                if name in fault.devices and fault.type in (types or ("power_off", "pause"))]

    def awake_by(self, name: str, due: int) -> int:
        """What falls due while a process is paused, or just before, can only be done once it runs again."""
        return max([due, *(end + audit.TELLING for start, end in self.outages(name, "pause") if start <= due)])

    def is_valve(self, flow: str) -> bool:
        return self.flows[flow]["direction"] == "down"

    def duration(self, flow: str, column: str) -> int:
        return round(float(self.flows[flow][column]) * 1000)

    def told(self, kind: str, flow: str, seat: str | None = None) -> list[Line]:
        """What one seat's controllers wrote, one after another, or what all of them did."""
        return [line for life in self.lives if seat in (None, life.seat) for line in life.diary.of(kind, flow)]

    def answers(self, historian: str, kind: str, flow: str) -> list[Answer]:
        return [Answer(asked, int(given), int(since) - self.zero_unix, int(until) - self.zero_unix, doubt, text.split())
                for asked, (doubt, text, since, until, given) in self.historians[historian].of(kind, flow)]

    def timed_rows(self, answer: Answer) -> list[Row]:
        return [Row(payload, int(code), int(at) - self.zero_unix, int(at) + int(width) - self.zero_unix,
                    bytes.fromhex(text).decode())
                for payload, code, at, width, text in (row.split(":") for row in answer.rows if ":" in row)]

    def final_rows(self, kind: str, flow: str) -> list[Row]:
        return [row for answer in self.answers(SWEEPER, kind, flow) for row in self.timed_rows(answer)]

    def offered(self, flow: str) -> dict[str, int]:
        """When each payload was sent."""
        lines = self.told("command", flow) + self.modbus_clients.of("command", flow) + self.devices.of("sent", flow)
        return {fields[0]: time for time, fields in lines}

    def receipts(self, flow: str, seat: str | None = None) -> list[Line]:
        return [line for line in self.told("result", flow, seat) if line[1][1] == "confirmed"]

    def acknowledged(self, flow: str) -> dict[str, int]:
        """When any controller, or a bridge's client, first had each reading or receipt."""
        lines = self.receipts(flow) if self.is_valve(flow) else self.told("reading", flow)
        had = [(time, fields[0]) for time, fields in lines]
        had += [(look.answered, self.in_full(flow, look.value)) for look in self.bridged.looks.get(flow, [])]
        had += [(got, reading["payload"]) for got, reading in self.bridged.readings.get(flow, [])]
        return {payload: time for time, payload in sorted(had, reverse=True)}

    def in_full(self, flow: str, value: str) -> str:
        """The payload that two registers stand for."""
        return value.ljust(2 * int(self.flows[flow].get("payload_bytes") or 5), "0")


def overlaps(spans: Iterable[Span], start: int, end: int) -> bool:
    return any(begins <= end and start <= ends for begins, ends in spans)
