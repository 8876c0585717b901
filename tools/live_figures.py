#!/usr/bin/env python3
"""Runs scenarios live, audits their records, and prints each one's figures beside the simulator's.

The scenarios given run side by side, and each in real time, so use a machine that does nothing else.
Exit status 1 if a promise was broken.
"""
import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

TOOLS = Path(__file__).parent
# The mesh has formed by then.
SETTLED_S = 25
USES = ("computing", "kernel", "disk", "awaiting_a_core")


def thread_seconds(thread: Path) -> dict[str, float]:
    """`disk` stays 0 unless the kernel's setting task_delayacct is on."""
    stat = (thread / "stat").read_text().rpartition(")")[2].split()
    ticks = {"computing": stat[11], "kernel": stat[12], "disk": stat[39]}
    queued_ns = (thread / "schedstat").read_text().split()[1]
    return {**{use: int(count) / os.sysconf("SC_CLK_TCK") for use, count in ticks.items()},
            "awaiting_a_core": int(queued_ns) / 1e9}


@dataclass
class Usage:
    """The seconds that each child of a process has spent so far, by what its threads were doing."""
    at: float
    seconds: dict[tuple[int, str], dict[str, float]]

    @staticmethod
    def of_children(parent: int) -> "Usage":
        seconds = {}
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):  # It has ended meanwhile.
                if int((process / "stat").read_text().rpartition(")")[2].split()[1]) == parent:
                    words = (process / "cmdline").read_text().split("\0")
                    kind = "devices" if words[0].endswith("-device") or len(words) < 2 else words[1]
                    threads = [thread_seconds(thread) for thread in process.glob("task/*")]
                    seconds[int(process.name), kind] = {use: sum(each[use] for each in threads) for use in USES}
        return Usage(time.monotonic(), seconds)

    def cores_since(self, earlier: "Usage") -> dict[str, dict[str, float]]:
        """For each kind of process: the cores that all of them spent on each use, and that the busiest one ran on."""
        kinds: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
        for process in self.seconds.keys() & earlier.seconds.keys():
            cores = {use: (self.seconds[process][use] - earlier.seconds[process][use]) / (self.at - earlier.at)
                     for use in USES}
            kind = kinds[process[1]]
            kind["processes"] += 1
            kind["busiest"] = max(kind["busiest"], cores["computing"] + cores["kernel"])
            for use in USES:
                kind[use] += cores[use]
        return {name: {use: round(value, 3) for use, value in kinds[name].items()} for name in sorted(kinds)}


def finished(process: subprocess.Popen[str]) -> dict[str, Any]:
    output = process.communicate()[0]
    if process.returncode not in (0, 1) or not output:
        raise SystemExit(f"{process.args!r} failed with status {process.returncode}")
    return dict(json.loads(output))


def start(*command: Path | str, log: Any = None) -> subprocess.Popen[str]:
    return subprocess.Popen([*command, "--json"], stdout=subprocess.PIPE, stderr=log, text=True)


def watch_processors(live: subprocess.Popen[str], scenario: dict[str, Any]) -> dict[str, Any]:
    """The cores in use before the first event, and in the scored seconds."""
    began = time.monotonic()
    scored = scenario.get("score", [0, scenario["duration_s"]])
    first_event = min((event["at_s"] for event in scenario.get("event", [])), default=scored[0])
    cores = {}
    for name, window in (("quiet", (SETTLED_S, min(first_event, scored[0]))), ("scored", scored)):
        if window[0] >= window[1]:
            continue
        samples = []
        for at_s in window:
            with suppress(subprocess.TimeoutExpired):
                live.wait(max(0, began + at_s - time.monotonic()))
            samples.append(Usage.of_children(live.pid))
        cores[name] = samples[1].cores_since(samples[0])
    return cores


def measure(scenario: Path, args: argparse.Namespace, folder: Path) -> dict[str, Any]:
    plant = scenario.resolve().parents[1]
    name = f"{plant.name}.{scenario.stem}"
    record = folder / name
    settings = tomllib.loads(scenario.read_text())
    with (folder / f"{name}.log").open("w") as log:
        live = start(args.punctual, "run", plant, scenario, "--record", record, *args.option, log=log)
        cores = watch_processors(live, settings)
        report = finished(live)
    other = report["other"]
    audit = start(sys.executable, TOOLS / "audit.py", plant, scenario, record)
    seeds = [settings.get("seed", 1), *args.other_seeds] if args.simulate else []
    simulated = [start(args.punctual, "sim", plant, scenario, f"--seed={seed}") for seed in seeds]
    verdict = finished(audit)
    return {"run": name, "broken": verdict["broken"], "live_share": verdict["promised_share"],
            "delay_ms": report["delay_ms"],
            "simulated_shares": [finished(process)["promised_share"] for process in simulated],
            **{key: round(value, 3) for group in ("live", "cluster") for key, value in other[group].items()},
            "cores": cores}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", type=Path, nargs="+", metavar="PLANT/scenarios/SCENARIO.toml")
    parser.add_argument("--punctual", type=Path, default=TOOLS.parent / "build/bin/punctual")
    parser.add_argument("--other-seeds", type=int, nargs="+", default=[], metavar="N",
                        help="simulate these seeds too, after the scenario's own")
    parser.add_argument("--no-sim", dest="simulate", action="store_false", help="leave the simulator out")
    parser.add_argument("--option", action="append", default=[], help="for `run`, as in --option=--air-threads=4")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="keep the records and progress lines here")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(len(args.scenarios)) as pool:
        folder = args.keep or Path(scratch)
        folder.mkdir(parents=True, exist_ok=True)
        broken = False
        for figures in pool.map(lambda scenario: measure(scenario, args, folder), args.scenarios):
            print(json.dumps(figures), flush=True)
            broken |= bool(figures["broken"])
    return int(broken)


if __name__ == "__main__":
    sys.exit(main())
