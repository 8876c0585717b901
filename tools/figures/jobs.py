"""One measurement: what to run, and what came of it."""
import csv
import functools
import hashlib
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

TOOLS = Path(__file__).resolve().parents[1]
NEEDLESS_MARKS = [TOOLS / "needless_marks.py", TOOLS / "audit.py"]
FIRST_COMMIT = "e4936cc"
BASELINES_COMMIT = "bb34710"

# Parsed JSON: a run's summary.json, or what needless_marks.py prints.
Summary = dict[str, Any]


@dataclass(frozen=True)
class Contender:
    router: str
    commit: str = ""  # The one that its program is built from. Empty for today's, which has only one router.

    @property
    def first_version(self) -> bool:
        return self.commit == FIRST_COMMIT

    def __str__(self) -> str:
        return f"first version's {self.router}" if self.first_version else self.router


PUNCTUAL, MTA, ETX = ROUTERS = [Contender("punctual"), *(Contender(name, BASELINES_COMMIT) for name in ("mta", "etx"))]
# Its default router comes first.
FIRST_VERSION = [Contender("mta", FIRST_COMMIT), Contender("etx", FIRST_COMMIT)]


@functools.cache
def digest(*files: Path) -> str:
    return hashlib.sha256(b"\0".join(file.read_bytes() for file in files)).hexdigest()[:16]


@dataclass(frozen=True)
class Job:
    contender: Contender
    plant: Path
    scenario: Path
    seed: int = 1
    arguments: tuple[str, ...] = ()
    keeps_tables: bool = False  # The record's small CSV files are kept beside the summary.
    traced: tuple[str, ...] = ()  # The relays that go into relays.csv.
    forces_flows: bool = False  # It runs needless_marks.py in place of one simulation.

    def __str__(self) -> str:
        return " ".join([self.plant.name, self.scenario.stem, *self.arguments, f"({self.contender}, seed {self.seed})",
                         *["with forced flows"] * self.forces_flows])

    def key(self) -> str:
        """Names everything that decides the result, but for the program."""
        inputs = digest(self.scenario, *(self.plant / name for name in ("plant.toml", "devices.csv", "flows.csv")),
                        *(NEEDLESS_MARKS if self.forces_flows else []))
        settings = (inputs, self.contender.router, self.seed, self.arguments, self.keeps_tables, *self.traced)
        return hashlib.sha256(repr(settings).encode()).hexdigest()[:16]

    def command(self, program: Path, record: Path) -> list[str | Path]:
        shared: list[str | Path] = [self.plant, self.scenario, "--seed", str(self.seed), *self.arguments,
                                    *(["--router", self.contender.router] if self.contender.commit else [])]
        if self.forces_flows:
            return [sys.executable, NEEDLESS_MARKS[0], *shared, "--punctual", program]
        return [program, "sim", *shared, "--json", *(f"--trace={relay}" for relay in self.traced),
                *([f"--record={record}"] if self.keeps_tables else [])]


@dataclass(frozen=True)
class Run:
    summary: Summary
    folder: Path

    def table(self, name: str) -> list[dict[str, str]]:
        with open(self.folder / f"{name}.csv", newline="", encoding="utf-8") as stream:
            return list(csv.DictReader(stream))

    def broken(self) -> list[str]:
        return list(self.summary.get("broken", {}))


def headline(summary: Summary) -> Summary:
    """The part of a summary that is small enough to commit for every run."""
    bulky = {"version", "driver", "plant", "router", "seed", "processes", "other", "classes", "readings_by_hops",
             "commands_by_hops", "marks", "drops", "scored_drops", "air", "messages", "duration_s", "score_s"}
    return {key: value for key, value in summary.items() if key not in bulky}
