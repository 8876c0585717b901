#!/usr/bin/env python3
"""Simulates every scenario of the plants in plants/ and of each kind of uneven site, and audits the records.

It prints each run's promised share, that of priority 0 (the valves), the loops held and the rules that broke.
Exit status: 0 if every promise was kept, 1 if one was broken, 2 if a run could not be made.
"""
import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from figures.lab import messages_in
from plantgen import kinds, variants
from plantgen.files import write_plant

SOURCE = Path(__file__).resolve().parents[1]
PLANTS = {folder.name: folder for folder in sorted((SOURCE / "plants").iterdir()) if folder.is_dir()}
ROW = "{:<16}{:<16}{:>8}{:>8}{:>10}  {}"

Figures = dict[str, Any]


def write_sites(arguments: argparse.Namespace, scratch: Path) -> list[Path]:
    originals = [PLANTS[name] for name in arguments.sites if name in PLANTS]
    for kind in (name for name in arguments.sites if name in kinds.KINDS):
        for seed in arguments.site_seeds:
            originals.append(scratch / "made" / f"{kind}-{seed}")
            write_plant(*kinds.make(kind, seed), originals[-1])
    for original in originals:
        variants.vary(original, scratch / original.name, arguments.radios, arguments.settle)
    return [scratch / original.name for original in originals]


def verdict_of(*command: str | Path) -> Figures:
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode not in (0, 1) or not done.stdout:
        return {"failed": f"exit status {done.returncode}: {done.stderr.strip()[-300:]}"}
    figures: Figures = json.loads(done.stdout)
    return figures


def judge(arguments: argparse.Namespace, program: Path, plant: Path, scenario: Path) -> Figures:
    simulate: list[str | Path] = [program, "sim", plant, scenario, "--json",
                                  *(["--seed", str(arguments.seed)] if arguments.seed is not None else [])]
    if arguments.quick:
        return verdict_of(*simulate)
    with tempfile.TemporaryDirectory(dir=plant) as folder:
        record = Path(folder, "record")
        report = verdict_of(*simulate, "--record", record)
        if "failed" in report:
            return report
        return verdict_of(sys.executable, SOURCE / "tools" / "audit.py", plant, scenario, record, "--json")


def row(plant: Path, scenario: Path, figures: Figures) -> str:
    if "failed" in figures:
        return ROW.format(plant.name, scenario.stem, "", "", "", f"FAILED with {figures['failed']}")
    valves = figures["by_priority"].get("0")
    broken = ", ".join(f"{rule} x{found['count']}" for rule, found in figures["broken"].items())
    return ROW.format(plant.name, scenario.stem, f"{figures['promised_share']:.4f}",
                      "" if valves is None else f"{valves:.4f}", f"{figures['loops_held']} of {figures['loops']}",
                      broken).rstrip()


def run_all(arguments: argparse.Namespace, scratch: Path) -> dict[str, Figures]:
    # A copy, so that a build during the runs can't mix two programs.
    program = Path(shutil.copy(arguments.punctual, scratch))
    runs = [(plant, file) for plant in write_sites(arguments, scratch)
            for file in sorted(plant.glob("scenarios/*.toml"))
            if not arguments.scenarios or file.stem in arguments.scenarios]
    if not runs:
        raise ValueError("none of these sites has any of these scenarios")
    print(ROW.format("site", "scenario", "share", "valves", "loops", "broken"), flush=True)
    pool = ThreadPoolExecutor(arguments.jobs)
    try:
        longest_first = sorted(runs, key=lambda run: messages_in(*run), reverse=True)
        futures = {run: pool.submit(judge, arguments, program, *run) for run in longest_first}
        for run in runs:
            print(row(*run, futures[run].result()), flush=True)
    finally:
        pool.shutdown(cancel_futures=True)
    return {f"{plant.name}/{scenario.stem}": futures[plant, scenario].result() for plant, scenario in runs}


def main() -> int:
    sites = [*PLANTS, *kinds.KINDS]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--sites", nargs="+", choices=sites, default=sites, metavar="SITE", help=", ".join(sites))
    parser.add_argument("--scenarios", nargs="+", metavar="NAME", help="default: all")
    parser.add_argument("--site-seeds", type=int, nargs="+", default=[1, 2, 3], metavar="N", help="default: 1 2 3")
    parser.add_argument("--radios", type=int, metavar="N", help="for each gateway; default: the site's own")
    parser.add_argument("--settle", type=int, default=0, metavar="SECONDS", help="more time before the first event")
    parser.add_argument("--seed", type=int, help="of the runs; default: each scenario's own")
    parser.add_argument("--quick", action="store_true",
                        help="write no records, and take the closing report's word, which has the same rules")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), metavar="N")
    parser.add_argument("--json", type=Path, metavar="FILE", help="also write all figures of every run here")
    parser.add_argument("--punctual", type=Path, default=SOURCE / "build/bin/punctual")
    arguments = parser.parse_args()
    try:
        with tempfile.TemporaryDirectory() as scratch:
            results = run_all(arguments, Path(scratch))
        if arguments.json:
            arguments.json.write_text(json.dumps(results))
    except (OSError, ValueError) as error:
        parser.exit(2, f"{error}\n")
    kept = sum(figures.get("broken") == {} for figures in results.values())
    print(f"{kept} of {len(results)} runs kept every promise")
    return 2 if any("failed" in figures for figures in results.values()) else int(kept < len(results))


if __name__ == "__main__":
    sys.exit(main())
