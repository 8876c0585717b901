#!/usr/bin/python3
"""Passes valves from controller to controller, live and with default settings, and checks the valves' own logs.

No valve may fail safe or be stepped, a planned handover may cost one command, and history must equal the log.
Exit status: 0 if that held, 1 if not, 2 if the check could not be made.
"""
import argparse
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

from handover.bench import VALVES, Bench
from handover.rules import check_history, check_order, check_upset, longest_gap
from handover.upsets import PLANNED, UNPLANNED, Player

# For a valve's last report and a stopped controller's last rows to reach the disks.
STORING_S = 3


@dataclass
class Findings:
    breaches: list[tuple[str, str, str]] = field(default_factory=list)
    """The kind of upset, the rule, and what happened."""
    gaps: list[tuple[str, float]] = field(default_factory=list)
    """For each upset, the longest that either valve went without a command."""


def run_plant(build: Path, folder: Path, kinds: list[str], seed: int) -> Findings:
    found = Findings()
    with ExitStack() as cleanup:
        bench = Bench(build, folder, cleanup)
        bench.start_plant()
        player = Player(bench, seed)
        upsets = [player.play(kind) for kind in kinds]
        player.finish()
        time.sleep(STORING_S)
        moves = {valve: bench.moves(valve) for valve in VALVES}
        for valve, own in moves.items():
            breaches = [(upset.kind, *breach) for upset in upsets for breach in check_upset(own, upset)]
            breaches += [("all", *breach) for breach in
                         (*check_order(own), *check_history(own, bench.history(valve), bench.zero_date))]
            found.breaches += [(kind, rule, f"{folder.name}, {valve}: {what}") for kind, rule, what in breaches]
        found.breaches += [(upset.kind, "unconfirmed", f"{folder.name}: {refusal}")
                           for upset in upsets for refusal in upset.refusals]
        found.gaps = [(upset.kind, max(longest_gap(own, upset) for own in moves.values())) for upset in upsets]
    return found


def print_findings(plants: list[Findings]) -> None:
    gaps = defaultdict(list)
    for kind, gap in sorted(each for plant in plants for each in plant.gaps):
        gaps[kind].append(gap)
    breaches = [each for plant in plants for each in plant.breaches]
    for kind, rule, what in breaches:
        print(f"{rule} ({kind}): {what}")
    print("upset      times  gap: median  longest  breaches")
    for kind, each in gaps.items():
        rules = Counter(rule for upset, rule, _ in breaches if upset == kind)
        print(f"{kind:<10} {len(each):5} {each[len(each) // 2]:10.3f} s {each[-1]:6.3f} s  {dict(rules) or 'none'}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="a new folder for the plants and their logs")
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[1] / "build",
                        help="the build folder, with punctual, outside_client and the Python module")
    parser.add_argument("--each", type=int, default=50, metavar="N", help="how often to play each kind of upset")
    parser.add_argument("--kinds", nargs="+", choices=UNPLANNED + PLANNED, default=UNPLANNED + PLANNED)
    parser.add_argument("--plants", type=int, default=5, metavar="N", help="how many share the upsets, side by side")
    options = parser.parse_args()
    kinds = [kind for kind in options.kinds for _ in range(options.each)]

    def run_share(number: int) -> Findings:
        return run_plant(options.build.resolve(), options.record.resolve() / f"plant-{number}",
                         kinds[number::options.plants], number)

    try:
        with ThreadPoolExecutor(options.plants) as pool:
            plants = list(pool.map(run_share, range(options.plants)))
    except (OSError, subprocess.CalledProcessError) as error:
        print(f"cannot check: {error}", file=sys.stderr)
        return 2
    print_findings(plants)
    return 1 if any(plant.breaches for plant in plants) else 0


if __name__ == "__main__":
    sys.exit(main())
