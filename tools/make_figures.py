#!/usr/bin/python3
"""Measures all routers and the first version against the targets.

It writes docs/figures.md, docs/figures/ and the README's tables.
Results are cached by the program's hash, so a stopped run goes on where it was.
The exit status is 0 if all ran, 1 if the default router broke a promise, and 2 if a run failed.
"""
import argparse
import os
import signal
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

from figures.first_version import KeptFigures
from figures.jobs import PUNCTUAL, Job, Summary, headline
from figures.lab import Lab
from figures.page import Page
from figures.parts import capacity, herding, overhead, priorities, radios, scenarios, sites, stale, valves
from figures.study import Part, Study
from make_plant import positive

SOURCE = Path(__file__).resolve().parents[1]
PARTS: dict[str, Part] = {part.__name__: part for part in (
    sites.sites, scenarios.scenarios, scenarios.shift, capacity.capacity, overhead.overhead, overhead.needless,
    valves.valves, valves.line, radios.radios, priorities.priorities, stale.stale, herding.herding)}
HEADLINE = ["sites", "capacity"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", nargs="+", choices=list(PARTS), default=list(PARTS), metavar="PART",
                        help=f"the others stay as they are; from {', '.join(PARTS)}")
    parser.add_argument("--headline", dest="parts", action="store_const", const=HEADLINE,
                        help=f"only the parts in the README: {' and '.join(HEADLINE)}")
    parser.add_argument("--jobs", type=positive, default=len(os.sched_getaffinity(0)), help="runs at once")
    parser.add_argument("--seeds", type=positive, default=Study.seeds, help="for the default router")
    parser.add_argument("--kinds", nargs="+", choices=Study.kinds, default=Study.kinds, help="of uneven site")
    parser.add_argument("--site-seeds", nargs="+", type=int, default=Study.site_seeds, metavar="N",
                        help="their layouts; tune on others than the default, %(default)s")
    parser.add_argument("--settle", type=int, default=Study.settle_s, metavar="SECONDS",
                        help="for the settled figures; default %(default)s, and 0 gives cold ones alone")
    parser.add_argument("--long-runs", action="store_true", help="run shift for the other routers too")
    parser.add_argument("--plant", type=Path, action="append", default=[],
                        help="in place of Marrowind; may be repeated")
    parser.add_argument("--docs", type=Path, default=SOURCE / "docs", help="where to write, the README's tables too")
    parser.add_argument("--cache", type=Path, default=SOURCE / "build/figures")
    parser.add_argument("--punctual", type=Path, default=SOURCE / "build/bin/punctual")
    return parser.parse_args()


def outcomes(lab: Lab, jobs: list[Job]) -> dict[str, Summary]:
    found = {str(job): headline(run.summary) for job in jobs if (run := lab.find(job))}
    return found | {str(job): {"failure": lab.failures[job]} for job in jobs if job in lab.failures}


def make_figures(arguments: argparse.Namespace, inputs: Path) -> int:
    commit = subprocess.run(["git", "-C", SOURCE, "log", "-1", "--format=%h"], capture_output=True, text=True).stdout
    plots = arguments.docs / "figures"
    lab = Lab(arguments.punctual, arguments.cache.resolve(), KeptFigures(plots / "first-version.json"), arguments.jobs)
    study = Study(lab, inputs, plots, [plant.resolve() for plant in arguments.plant], arguments.seeds,
                  arguments.long_runs, arguments.kinds, arguments.site_seeds, arguments.settle)
    study.sites = study.sites or [SOURCE / "plants/marrowind"]
    top = SOURCE if arguments.docs.resolve() == SOURCE / "docs" else arguments.docs
    page = Page(arguments.docs, top / "README.md")
    unfinished = {name: part(study) for name, part in PARTS.items() if name in arguments.parts}
    needed: dict[str, list[Job]] = defaultdict(list)
    while unfinished:
        for name, steps in list(unfinished.items()):
            try:
                needed[name] += next(steps)
            except StopIteration as finished:
                del unfinished[name]
                page.replace(name, finished.value, outcomes(lab, needed[name]),
                             f"commit {commit.strip() or 'unknown'}, program {lab.program_hash[:8]}")
                page.write()
        lab.run(job for name in unfinished for job in needed[name])

    print("\n".join(table.markdown(plots.name) for table in page.overview()), f"Written to {page.page}.", sep="\n")
    ours = [lab.find(job) for jobs in needed.values() for job in jobs if job.contender == PUNCTUAL]
    return 2 if lab.failures else int(any(run and run.broken() for run in ours))


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        with tempfile.TemporaryDirectory() as inputs:
            return make_figures(arguments, Path(inputs))
    except KeyboardInterrupt:
        print("Stopped. The same command goes on from here.", file=sys.stderr)
        return 130
    except (OSError, subprocess.CalledProcessError) as error:
        print(error, file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
