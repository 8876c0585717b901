#!/usr/bin/env python3
"""Loads the wired side of a whole complex: a process for each gateway, with TLS and a real store, control rooms with
standbys, and a historian. The mesh is a model. During the alarm one gateway is killed and one area is cut off.

    cmake --build build --target complex_bench
    tools/complex_bench.py run out/bench                   # all on this machine

On several machines, whose clocks agree to 0.1 s:

    tools/complex_bench.py setup plan --gateway-hosts A B C D E F --client-hosts G H
    tools/complex_bench.py host plan A --zero UNIX_TIME --data DIR --out DIR     # on each, with a copy of `plan`
    tools/complex_bench.py judge plan DIR...                                     # with every host's --out

After a power cut, give that host the same command again. The exit status is 1 if an aim was missed, and 3 if a
reading was lost or wrong.
"""
import argparse
import dataclasses
import shutil
import sys
import time
from pathlib import Path

from bench_complex.host import issue_credentials, run_host
from bench_complex.judge import Judge
from bench_complex.layout import Layout

LOOPBACK = "127.0.0.1"


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=Path(__file__).resolve().parents[1] / "build/bin/complex_bench")
    verbs = parser.add_subparsers(dest="verb", required=True)
    run, setup, host, judge = (verbs.add_parser(verb) for verb in ("run", "setup", "host", "judge"))
    for verb in run, setup, host, judge:
        verb.add_argument("folder", type=Path)
    for verb in run, setup:
        verb.add_argument("--areas", type=int, default=10, help="each has 6 gateways and 2,580 flows")
        verb.add_argument("--rooms", type=int, help="default: one for every two areas")
        verb.add_argument("--seconds", type=int, default=300, help="of the alarm, which follows 20 quiet ones")
        verb.add_argument("--alarm-sensors", type=int, default=500, help="an area's, on average, at 20 readings/s")
        verb.add_argument("--port", type=int, default=12000, help="the first gateway's; each has the next")
        verb.add_argument("--no-faults", dest="faults", action="store_false")
        verb.add_argument("--linger-ms", type=float, help="between a gateway's batches; default: the product's")
        verb.add_argument("--seed", type=int, default=1)
    run.add_argument("--data", type=Path, help="a new folder for the gateways' disks; default: in the run's")
    run.set_defaults(gateway_hosts=[LOOPBACK], client_hosts=[LOOPBACK])
    setup.add_argument("--gateway-hosts", nargs="+", required=True)
    setup.add_argument("--client-hosts", nargs="+", required=True)
    host.add_argument("host", help="as `setup` was given it")
    host.add_argument("--zero", type=float, required=True, help="the Unix time of the start, 10 s or more from now")
    host.add_argument("--data", type=Path, required=True, help="for the gateways' disks; empty at first")
    host.add_argument("--out", type=Path, required=True, help="for the reports")
    judge.add_argument("reports", type=Path, nargs="+")
    return parser.parse_args()


def set_up(options: argparse.Namespace) -> Layout:
    options.rooms = options.rooms or (options.areas + 1) // 2
    if not 1 <= options.rooms <= options.areas <= 64 or options.seconds < 12:
        raise ValueError("it takes 1 to 64 areas, no more rooms than areas, and 12 seconds or more")
    layout = Layout(**{field.name: getattr(options, field.name) for field in dataclasses.fields(Layout)})
    options.folder.mkdir(parents=True)
    layout.write(options.folder)
    issue_credentials(options.program, options.folder, layout)
    return layout


def report(folder: Path, reports: list[Path]) -> int:
    judge = Judge(Layout.read(folder), reports)
    judge.judge()
    failures = judge.wrongs + judge.shortfalls
    print("\n".join(judge.lines))
    print(f"FAILED: {'; '.join(failures[:5])}" if failures else "Every aim was met.")
    return 3 if judge.wrongs else 1 if failures else 0


def main() -> int:
    options = parse()
    if options.verb == "host":
        return int(not run_host(options.program, options.folder, options.host, options.zero, options.data, options.out))
    if options.verb == "judge":
        return report(options.folder, options.reports)
    layout = set_up(options)
    if options.verb == "setup":
        print(f"Each host's command ends {layout.exit_s} s after --zero.")
        return 0
    disks, reports = options.data or options.folder / "disks", options.folder / "reports"
    disks.mkdir()
    run_host(options.program, options.folder, LOOPBACK, time.time() + 3 + layout.areas / 5, disks, reports)
    status = report(options.folder, [reports])
    if status != 3:
        shutil.rmtree(disks)
    return status


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (OSError, ValueError) as error:
        print(error, file=sys.stderr)
        sys.exit(2)
