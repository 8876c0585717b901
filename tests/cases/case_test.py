"""Plays the small plants of this folder on many seeds."""
from collections.abc import Callable
from pathlib import Path
from typing import Any

from program import ProgramTest
from seed_gates import first_seeds, play_all

CASES = Path(__file__).resolve().parent

Report = dict[str, Any]


def share(report: Report) -> float:
    return float(report["promised_share"])


def on_time_share(report: Report) -> float:
    return float(report["on_time_share"])


def valves_share(report: Report) -> float:
    return float(report["by_priority"]["0"])


def lesser_share(report: Report) -> float:
    """The share of all flows or of the valves, whichever is less."""
    return min(share(report), valves_share(report))


class CaseTest(ProgramTest):
    def report(self, case: str | Path, seed: int) -> Report:
        return self.simulate(CASES / case, CASES / case / "scenarios/s.toml", seed)

    def play(self, case: str, measure: Callable[[Report], float]) -> Callable[[int], float]:
        return lambda seed: measure(self.report(case, seed))

    def expect_promises_kept(self, case: str | Path) -> None:
        play_all(lambda seed: self.report(case, seed), first_seeds(20))
