#!/usr/bin/env python3
"""Plays two builds, or two sets of settings, on the same layouts and seeds, and prints how the second differs.

The sites are cuts of a large plant and the small kinds of site, and their alarms are short. Each figure is the mean
of the paired differences, in points of a hundred, with its standard error. A difference within two of those is luck.
A run that breaks a promise scores 0. Results are kept, so a side that has been played before costs nothing.
Exit status: 0 if every promise was kept, 1 if one was broken, 2 if a run could not be made.
"""
import argparse
import contextlib
import math
import os
import sys
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from statistics import fmean, stdev

from figures.first_version import KeptFigures
from figures.jobs import PUNCTUAL, Job, Run
from figures.lab import Lab
from figures.study import Study, read_scenario
from plantgen.files import Keys, Scenario
from plantgen.scenarios import event

BUILD = Path(__file__).resolve().parents[1] / "build"
# The arguments of make_plant.py. A cut has the devices and the ground of so many of Marrowind's six gateways.
SITES = {"third": ["site", "--devices=860", "--gateways=2"], "half": ["site", "--devices=1290", "--gateways=3"],
         **{kind: ["uneven", kind] for kind in ("hall", "rack", "yard", "skid")}}
ALARM_AT_S = 60
SHORTER_BY = 4
FIGURES = "share", "priority 0", "loops held"

Score = tuple[float, ...]


@dataclass(frozen=True)
class Case:
    group: str
    site: str
    scenario: str = "alarm"
    radios: int | None = None  # Of each gateway, in place of the site's own.

    def __str__(self) -> str:
        return f"{self.group}: {self.site}{f', {self.radios} radios' if self.radios else ''}, {self.scenario}"


CASES = [Case("large", "third"), Case("large", "third", radios=2), Case("large", "third", radios=1),
         Case("large", "third", "unit-alarm"),
         *(Case("small", site) for site in ("hall", "rack", "yard", "skid")),
         Case("fault", "half", "crash-in-alarm"), Case("fault", "third", "interference"),
         Case("fault", "hall", "overload"), Case("fault", "yard", "lost-gateway"),
         Case("lossy", "third"), Case("lossy", "yard"), Case("lossy", "skid")]


def shortened(scenario: Scenario) -> Scenario:
    """Leaves the cold start as it is, and shrinks the times that follow."""
    def moved(seconds: object) -> float:
        return min(float(str(seconds)), ALARM_AT_S + (float(str(seconds)) - ALARM_AT_S) / SHORTER_BY)

    def moved_event(keys: Keys) -> Keys:
        start = moved(keys["at_s"])
        if "for_s" not in keys:
            return keys | {"at_s": start}
        return keys | {"at_s": start, "for_s": moved(float(str(keys["at_s"])) + float(str(keys["for_s"]))) - start}

    score = scenario.keys["score"]
    assert isinstance(score, list)
    keys: Keys = {"score": [moved(score[0]), moved(score[1])], "duration_s": moved(score[1]) + 3}
    return Scenario(scenario.comment, keys, [moved_event(keys) for keys in scenario.events])


def job_for(case: Case, draw: int, study: Study) -> Job:
    kind, *arguments = SITES[case.site]
    plant = study.make_plant(kind, f"{case.site}-{draw}", *arguments, f"--seed={draw}")
    scenario = shortened(read_scenario(plant, case.scenario))
    if case.group == "lossy":
        scenario.events.append(event("loss", 0, drop=0.1, corrupt=0))
    return Job(PUNCTUAL, plant, study.make_scenario(plant, f"{case.group}-{case.scenario}", scenario), draw,
               (f"--set=radio.gateway_radios={case.radios}",) if case.radios else ())


def score_of(run: Run) -> Score:
    if run.broken():
        return 0, 0, 0
    summary = run.summary
    return (100 * summary["promised_share"], 100 * summary["by_priority"]["0"],
            100 * summary["loops_held"] / summary["loops"])


def row(name: str, pairs: Sequence[tuple[Score, Score]]) -> str:
    cells = []
    for column in range(len(FIGURES)):
        differences = [after[column] - before[column] for before, after in pairs]
        error = stdev(differences) / math.sqrt(len(pairs)) if len(pairs) > 1 else math.nan
        cells.append(f"{fmean(before[column] for before, _ in pairs):8.2f} {fmean(differences):+7.2f} ± {error:<5.2f}")
    return f"{name:34}{''.join(cells)}".rstrip()


def play(lab: Lab, jobs: list[Job], settings: list[str]) -> list[Run]:
    jobs = [replace(job, arguments=(*job.arguments, *(f"--set={setting}" for setting in settings))) for job in jobs]
    with contextlib.redirect_stdout(sys.stderr):
        lab.run(jobs)
    for job, failure in lab.failures.items():
        raise ValueError(f"{job} failed with {failure}")
    return lab.runs(jobs)


def compare(arguments: argparse.Namespace, scratch: Path) -> int:
    cases = [case for case in CASES if any(word in str(case) for word in arguments.only)]
    if not cases:
        raise ValueError("no case has such a name")
    labs = [Lab(program, arguments.cache, KeptFigures(scratch / "none.json"), arguments.jobs)
            for program in (arguments.before, arguments.after)]
    study = Study(labs[0], scratch, scratch, [])
    plays = [(case, draw) for case in cases for draw in arguments.draws]
    jobs = [job_for(case, draw, study) for case, draw in plays]
    before, after = play(labs[0], jobs, arguments.set_before), play(labs[1], jobs, arguments.set_after)

    rows: dict[str, list[tuple[Score, Score]]] = {}
    for (case, _), one, other in zip(plays, before, after):
        for name in str(case), f"all {case.group}", "all":
            rows.setdefault(name, []).append((score_of(one), score_of(other)))
    print(f"{'':37}" + "".join(f"{figure:24}" for figure in FIGURES).rstrip())
    for name in sorted(rows, key=lambda name: (name == "all", name.startswith("all"))):
        print(row(name, rows[name]))
    broken = [f"{side} broke {', '.join(run.broken())} in {case}, draw {draw}"
              for side, runs in (("before", before), ("after", after))
              for (case, draw), run in zip(plays, runs) if run.broken()]
    print("\n".join(broken) or "Every run kept every promise.")
    return int(bool(broken))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for side in "before", "after":
        parser.add_argument(side, nargs="?", type=Path, default=BUILD / "bin/punctual", help="default: this build")
        parser.add_argument(f"--set-{side}", action="append", default=[], metavar="KEY=VALUE",
                            help="as --set of `punctual sim`, for that side; may be repeated")
    parser.add_argument("--draws", type=int, nargs="+", default=[1, 2], metavar="N",
                        help="each is a layout of every site and a seed; default: 1 2. Confirm a gain on new ones")
    parser.add_argument("--only", nargs="+", default=[""], metavar="WORD", help="the cases whose names have one")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), metavar="N")
    parser.add_argument("--cache", type=Path, default=BUILD / "compared", metavar="DIR")
    arguments = parser.parse_args()
    try:
        with tempfile.TemporaryDirectory() as scratch:
            return compare(arguments, Path(scratch))
    except (OSError, ValueError) as error:
        parser.exit(2, f"{error}\n")


if __name__ == "__main__":
    sys.exit(main())
