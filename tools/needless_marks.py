#!/usr/bin/env python3
"""Estimates the share of flows that are refused or degraded although they could have been met.

It simulates the scenario, admits a sample of the flows that were not held by force, and simulates it again.
A forced flow could have been met if it breaks no promise of its own and has q on time in the scored seconds.
"""
import argparse
import json
import random
import subprocess
import tempfile
import tomllib
from bisect import bisect_left
from pathlib import Path
from typing import Any

import audit


def simulate(args: argparse.Namespace, forced: list[str]) -> dict[str, audit.Flow]:
    with tempfile.TemporaryDirectory() as folder:
        record = Path(folder) / "record"
        command = [args.punctual.resolve(), "sim", args.plant, args.scenario, "--record", record,
                   *(["--router", args.router] if args.router else []),
                   "--seed", str(args.seed), *(f"--force={name}" for name in forced)]
        status = subprocess.run(command, stdout=subprocess.DEVNULL, check=False).returncode
        if status not in (0, 1):
            raise SystemExit(status)
        return audit.load(args.plant, record)


def could_be_met(flow: audit.Flow, scenario: dict[str, Any], start: int, end: int) -> bool:
    checks = (audit.check_delivery(flow), audit.check_probability(flow), audit.check_silence(flow, scenario),
              audit.check_total_loss(flow, scenario), audit.check_noticed(flow, scenario, []))
    if [fault for check in checks for fault in check]:
        return False
    scored = flow.on_time[bisect_left(flow.sent.times, start):bisect_left(flow.sent.times, end)]
    return flow.admitted_throughout(start, end - 1) and sum(scored) >= flow.q * len(scored)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plant", type=Path)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--router", help="for a baseline's program, which has several")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sample", type=int, default=50, help="the most flows to force at once")
    parser.add_argument("--punctual", type=Path, default="punctual", help="the program, if it is not on the PATH")
    args = parser.parse_args()
    scenario = tomllib.loads(args.scenario.read_text())
    start, end = (round(s * audit.SECOND) for s in scenario.get("score", [0, scenario["duration_s"]]))

    held = {name: flow.admitted_throughout(start, end - 1) for name, flow in simulate(args, []).items()}
    marked = [name for name in held if not held[name]]
    sample = random.Random(args.seed).sample(marked, min(args.sample, len(marked)))
    flows = simulate(args, sample) if sample else {}
    met = [name for name in sample if could_be_met(flows[name], scenario, start, end)]
    share = len(met) / max(1, len(sample)) * len(marked) / len(held)
    print(json.dumps({"flows": len(held), "not_held": len(marked), "forced": len(sample), "could_be_met": len(met),
                      "needless_share": round(share, 4)}))


if __name__ == "__main__":
    main()
