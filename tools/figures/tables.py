"""Tables of figures, and the targets beside them."""
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any

from figures.jobs import Run, Summary

NOT_RUN = "not run"
NO_FIGURE = "none"
MET = "met"
MISSED = "**missed**"


@dataclass
class Table:
    title: str
    header: list[str]
    rows: list[list[str]] = field(default_factory=list)
    plot: str = ""  # A file name in the plots' folder.
    in_readme: bool = False  # It goes there in place of the page, and its title is a sentence.

    def add(self, *cells: object) -> None:
        """A row that ends early was not run."""
        self.rows.append([str(cell) for cell in cells] + [NOT_RUN] * (len(self.header) - len(cells)))

    def markdown(self, plots: str) -> str:
        lines = "".join(f"| {' | '.join(row)} |\n" for row in [self.header, ["---"] * len(self.header), *self.rows])
        picture = f"\n![{self.title}]({plots}/{self.plot})\n" if self.plot else ""
        return f"{'' if self.in_readme else '### '}{self.title}\n\n{lines}{picture}"


@dataclass(frozen=True)
class Target:
    limit: float
    at_most: bool = False

    def __str__(self) -> str:
        return f"{'≤' if self.at_most else '≥'} {self.limit:g}"

    def verdict(self, value: float | None, runs: Sequence[Run]) -> str:
        """A figure counts only from runs that kept every promise."""
        if not runs:
            return NOT_RUN
        if value is None:
            return NO_FIGURE
        if value > self.limit if self.at_most else value < self.limit:
            return MISSED
        return f"{MISSED} (a promise broke)" if any(run.broken() for run in runs) else MET


@dataclass(frozen=True)
class Measure:
    name: str
    of: Callable[[Summary], Any]  # A number, or None if the run has no such figure.
    style: str = ".3f"
    lower_is_better: bool = False

    def worst_first(self, runs: Sequence[Run]) -> list[float]:
        values = (self.of(run.summary) for run in runs)
        return sorted((value for value in values if value is not None), reverse=self.lower_is_better)

    def cell(self, runs: Sequence[Run]) -> str:
        """The worst run's figure, and the best one's in brackets."""
        values = [format(value, self.style) for value in self.worst_first(runs)]
        if not values:
            return NO_FIGURE if runs else NOT_RUN
        return values[0] if values[0] == values[-1] else f"{values[0]} ({values[-1]})"

    def judged(self, limit: float | None, runs: Sequence[Run]) -> list[str]:
        """The target, the figure and the verdict."""
        if limit is None:
            return ["", self.cell(runs), ""]
        target = Target(limit, self.lower_is_better)
        return [str(target), self.cell(runs), target.verdict(next(iter(self.worst_first(runs)), None), runs)]


def ratio(part: float, whole: float) -> float | None:
    return part / whole if whole else None


def shown(value: float | None, style: str = ".3f") -> str:
    return NO_FIGURE if value is None else format(value, f"z{style}")


def broken_cell(runs: Sequence[Run]) -> str:
    rules = sorted({rule for run in runs for rule in run.broken()})
    if rules:
        return f"**{', '.join(rules)}** in {sum(bool(run.broken()) for run in runs)} of {len(runs)}"
    return "none" if runs else NOT_RUN


PROMISED_SHARE = Measure("promised share", lambda summary: summary["promised_share"])
VALVES = Measure("valves' promised share", lambda summary: summary["by_priority"].get("0"))
HELD = Measure("flows held, worst priority", lambda summary: min(summary["held_by_priority"].values()))
LOOPS = Measure("loops held", lambda summary: summary["loops_held"], ".0f")
CHATTER = Measure("flows that chatter", lambda summary: ratio(summary["chatter"], summary["flows"]), ".4f", True)
CONTROL_AIR = Measure("air time of frames with no message", lambda summary: summary["control_airtime_share"],
                      lower_is_better=True)
