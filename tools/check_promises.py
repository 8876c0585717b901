#!/usr/bin/python3
"""Runs a plant live with clients of its own, fails its nodes under load, and checks every promise.

Exit status: 0 if all were kept, 1 if one was broken, 2 if the check could not be made. See docs/developing.md.
"""
import argparse
import gc
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path

from check.cast import Cast, Share, provision_on_loopback
from check.disks import make_small
from check.draw import draw_plan
from check.judge import judge
from check.plan import make_plan, named
from check.play import Player
from check.stage import Stage

PREPARING_S = 1


def run(options: argparse.Namespace) -> None:
    plan = (make_plan(options.plant, options.short) if options.seed is None
            else draw_plan(options.plant, options.seed, options.short, options.full_disk))
    gateways = named(options.plant, "gateway")
    settings = [f"--set={setting}" for setting in options.set]
    threads = [] if options.air_threads is None else [f"--threads={options.air_threads}"]
    options.record.mkdir(parents=True)
    with ExitStack() as cleanup:
        state = options.gateways_elsewhere
        share = Share([options.gateway], field=False) if options.gateway else Share([], field=True)
        if state is None:
            state = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="punctual-check-"))) / "state"
            provision_on_loopback(options.programs / "punctual", options.plant, state, settings, cleanup)
            share.gateways = gateways
        cast = Cast(options.programs, options.plant, state, options.record, plan, share,
                    options.start_at or time.time() + PREPARING_S, settings + threads, cleanup)
        if options.full_disk and gateways[-1] in share.gateways:
            make_small(cast.folder(gateways[-1]), cleanup)
        Player(cleanup.enter_context(closing(Stage(cast)))).play()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plant", type=Path, help="a plant with three gateways or more, and scenarios/alarm.toml")
    parser.add_argument("record", type=Path, help="a new folder for what the clients write down")
    parser.add_argument("--programs", type=Path, default=Path(__file__).resolve().parents[1] / "build" / "bin",
                        help="the folder with punctual and outside_client")
    parser.add_argument("--short", action="store_true", help="one minute and fewer faults, in place of four")
    parser.add_argument("--seed", type=int, metavar="N",
                        help="draw overlapping faults from this seed; --short then leaves out the calm at the end")
    parser.add_argument("--full-disk", action="store_true",
                        help="with --seed, also fill a gateway's disk. That mounts one: run under `unshare -rm`")
    parser.add_argument("--judge", action="store_true", help="run nothing, and judge the record that is there")
    parser.add_argument("--gateways-elsewhere", type=Path, metavar="STATE",
                        help="use this provisioned state, run none of its gateways, and leave --judge to you")
    parser.add_argument("--gateway", metavar="NAME",
                        help="with --gateways-elsewhere and --start-at, run only this gateway and play its faults")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                        help="override a key of plant.toml, such as radio.gateway_radios=2")
    parser.add_argument("--start-at", type=float, metavar="SECONDS", help="make this Unix time the run's 0")
    parser.add_argument("--air-threads", type=int, metavar="N", help="passed to the air")
    parser.add_argument("--clock-tolerance-ms", type=float, default=1, metavar="MS",
                        help="how far most gateways' time of day may be from this machine's")
    options = parser.parse_args()
    if options.full_disk and options.seed is None:
        parser.error("--full-disk needs --seed")
    if options.gateway and not (options.gateways_elsewhere and options.start_at):
        parser.error("--gateway needs --gateways-elsewhere and --start-at")
    try:
        if not options.judge:
            run(options)
            if options.gateways_elsewhere:
                return 0
        gc.disable()  # Millions of lines, all kept to the end.
        verdict = judge(options.plant, options.record, options.clock_tolerance_ms)
    except (OSError, ValueError, subprocess.CalledProcessError) as error:
        print(f"cannot check: {error}", file=sys.stderr)
        return 2
    print(verdict)
    return 1 if verdict.broken else 0


if __name__ == "__main__":
    sys.exit(main())
