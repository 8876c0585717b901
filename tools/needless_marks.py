#!/usr/bin/env python3
"""Measures the two errors of admission: flows held out that could have been met, and flows promised that were not.

It simulates the scenario, and gives these shares of the scored messages:
  held_out_but_met     not promised, although their flow had q on time
  promised_but_missed  promised to a flow that missed more of those than chance at 1 - q would once in 20
A flow that is held out may also be served worse. So it admits a sample of the flows that were not held by force, and
simulates again. A forced flow could have been met if it breaks no promise of its own and has q on time in the scored
seconds. `needless_share` is the share of all flows that this suggests. `--sample 0` skips that run.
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


def wrong_shares(flows: list[audit.Flow], start: int, end: int) -> dict[str, float]:
    sent = held_out = overpromised = 0
    for flow in flows:
        list(audit.check_delivery(flow))  # It finds which messages were promised and on time.
        scored = slice(bisect_left(flow.sent.times, start), bisect_left(flow.sent.times, end))
        on_time = flow.on_time[scored]
        promised = [ok for ok, is_promised in zip(on_time, flow.promised[scored]) if is_promised]
        sent += len(on_time)
        if sum(on_time) >= flow.q * len(on_time):
            held_out += len(on_time) - len(promised)
        if audit.binomial_tail(len(promised), len(promised) - sum(promised), 1 - flow.q) < 1 / 20:
            overpromised += len(promised)
    return {"held_out_but_met": round(held_out / max(1, sent), 4),
            "promised_but_missed": round(overpromised / max(1, sent), 4)}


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

    unforced = simulate(args, [])
    held = {name: flow.admitted_throughout(start, end - 1) for name, flow in unforced.items()}
    marked = [name for name in held if not held[name]]
    sample = random.Random(args.seed).sample(marked, min(args.sample, len(marked)))
    flows = simulate(args, sample) if sample else {}
    met = [name for name in sample if could_be_met(flows[name], scenario, start, end)]
    share = len(met) / max(1, len(sample)) * len(marked) / len(held)
    print(json.dumps({"flows": len(held), "not_held": len(marked), "forced": len(sample), "could_be_met": len(met),
                      "needless_share": round(share, 4), **wrong_shares(list(unforced.values()), start, end)}))


if __name__ == "__main__":
    main()
