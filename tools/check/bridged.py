"""Reads what the clients of the two bridges were given."""
import json
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from check.plan import rows_of

NONE, GOOD, DEGRADED, STALE, FAULT, FAIL_SAFE = range(6)
NO_VALUE = "7fc00000"
Message = tuple[int, dict[str, Any]]


class Look(NamedTuple):
    """A flow's four registers, if they hold a value. The age is in microseconds."""
    asked: int
    answered: int
    value: str
    quality: int
    age: float


@dataclass
class Bridged:
    """By flow. Each MQTT message comes with when the subscriber got it."""
    looks: dict[str, list[Look]] = field(default_factory=lambda: defaultdict(list))
    blanks: dict[str, list[Look]] = field(default_factory=lambda: defaultdict(list))  # Looks that withheld a value.
    readings: dict[str, list[Message]] = field(default_factory=lambda: defaultdict(list))
    statuses: dict[str, list[Message]] = field(default_factory=lambda: defaultdict(list))
    presence: list[Message] = field(default_factory=list)


def read_bridges(folder: Path, scans: list[tuple[int, list[str]]], zero_unix: int) -> Bridged:
    bridged = Bridged()
    if not (folder / "registers.csv").exists():
        return bridged
    flows = {int(row["value_address"]): row["flow"] for row in rows_of(folder / "registers.csv")}
    for asked, (first, answered, words) in scans:
        for place in range(0, len(words), 16):
            quality, age = (int(words[place + at:place + at + 4], 16) for at in (8, 12))
            if quality != NONE:
                value = words[place:place + 8]
                (bridged.blanks if value == NO_VALUE else bridged.looks)[flows[int(first) + place // 4]].append(Look(
                    asked, int(answered), value, quality, age * 10_000 if age < 0xffff else 1e99))
    # A kill may have cut the last line short.
    for line in (folder / "subscriber.txt").read_text().split("\n")[:-1]:
        unix_s, topic, text = line.split("\t")
        message, kind = json.loads(text), topic.split("/")[1]
        kept = (bridged.presence if kind == "bridge"
                else (bridged.readings if kind == "readings" else bridged.statuses)[message["flow"]])
        kept.append((round(float(unix_s) * 1e6) - zero_unix, message))
    return bridged
