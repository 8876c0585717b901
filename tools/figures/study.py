"""What the parts share: the plants, the scenarios made for them, and the shape of a part."""
import subprocess
import sys
import tomllib
from collections.abc import Callable, Generator, Sequence
from dataclasses import dataclass
from pathlib import Path

from figures.jobs import PUNCTUAL, TOOLS, Contender, Job
from figures.lab import Lab
from figures.tables import Table
from plantgen.files import Scenario, scenario_text
from plantgen.kinds import KINDS

# Parts read these scenarios' flows.csv.
DETAILED = ("quiet", "alarm", "unit-alarm")


@dataclass
class Study:
    lab: Lab
    inputs: Path  # Made plants and scenarios go here.
    plots: Path
    sites: list[Path]  # The main plant comes first.
    seeds: int = 5
    long_runs: bool = False
    kinds: Sequence[str] = tuple(KINDS)
    # Nothing has been tuned on these layouts. Choose new seeds if that ever changes.
    site_seeds: Sequence[int] = (100, 101, 102)
    settle_s: int = 240

    def settled(self) -> tuple[str, ...]:
        """The arguments of a run that has longer to settle than its scenario gives."""
        return (f"--settle={self.settle_s}",) if self.settle_s else ()

    def start(self) -> str:
        """What to call such a run."""
        return "settled" if self.settle_s else "cold"

    def make_plant(self, kind: str, name: str, *arguments: str | Path) -> Path:
        folder = self.inputs / name
        if not folder.exists():
            subprocess.run([sys.executable, TOOLS / "make_plant.py", kind, *arguments, folder], check=True)
        return folder

    def make_scenario(self, plant: Path, name: str, scenario: Scenario) -> Path:
        file = self.inputs / "scenarios" / plant.name / f"{name}.toml"
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(scenario_text(scenario))
        return file

    def short_alarm(self, plant: Path, for_s: int) -> Path:
        """The plant's own alarm, ended early."""
        events = read_scenario(plant, "alarm").events
        at_s = int(str(events[0]["at_s"]))
        keys: dict[str, object] = {"duration_s": at_s + for_s + 3, "score": [at_s, at_s + for_s]}
        return self.make_scenario(plant, f"alarm-for-{for_s}s", Scenario("The alarm's start.", keys, events))

    def seeds_of(self, contender: Contender) -> range:
        return range(1, 1 + (self.seeds if contender == PUNCTUAL else 1))

    def standard_jobs(self, contender: Contender, plant: Path, scenario: str) -> list[Job]:
        return [Job(contender, plant, scenario_file(plant, scenario), seed,
                    keeps_tables=scenario in DETAILED and not contender.first_version)
                for seed in ([1] if scenario == "shift" else self.seeds_of(contender))]


def scenario_file(plant: Path, name: str) -> Path:
    return plant / "scenarios" / f"{name}.toml"


def read_scenario(plant: Path, name: str) -> Scenario:
    keys = tomllib.loads(scenario_file(plant, name).read_text())
    events = keys.pop("event", [])
    return Scenario(name, keys, events)


# A part yields the jobs that it needs, goes on once they have run, and returns its tables.
Steps = Generator[list[Job], None, list[Table]]
Part = Callable[[Study], Steps]
