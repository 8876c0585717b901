#!/usr/bin/env python3
"""Makes plants and scenarios for experiments. The same arguments always give the same files."""
import argparse
import random
from dataclasses import replace
from pathlib import Path

from plantgen import kinds, measured, scenarios, shapes, site, variants
from plantgen.files import Plant, read_plant, scenario_text, write_plant


def make_site(arguments: argparse.Namespace) -> None:
    plan = site.Plan(devices=arguments.devices or round(2580 * arguments.scale),
                     gateways=arguments.gateways or max(3, round(6 * arguments.scale)),
                     area_per_device_m2=arguments.area_per_device_m2, uneven_layout=arguments.uneven_layout,
                     uneven_traffic=arguments.uneven_traffic, seed=arguments.seed)
    plant = site.make(plan, arguments.folder.name)
    write_plant(plant, scenarios.standard_set(plant, random.Random(arguments.seed)), arguments.folder)


def make_uneven(arguments: argparse.Namespace) -> None:
    write_plant(*kinds.make(arguments.kind, arguments.seed), arguments.folder)


def make_variant(arguments: argparse.Namespace) -> None:
    variants.vary(arguments.plant, arguments.folder, arguments.radios, arguments.settle)


def make_line(arguments: argparse.Namespace) -> None:
    plant = shapes.line(arguments.hops, arguments.spacing_m, arguments.abreast)
    write_plant(plant, shapes.line_scenarios(plant), arguments.folder)


def make_herd(arguments: argparse.Namespace) -> None:
    plant = shapes.herd(arguments.nodes, arguments.parents, arguments.period_ms, random.Random(arguments.seed))
    write_plant(plant, shapes.herd_scenarios(plant), arguments.folder)


def make_measured(arguments: argparse.Namespace) -> None:
    plant = measured.make(arguments.trace, arguments.gateways, arguments.folder.name, random.Random(arguments.seed))
    write_plant(plant, measured.scenarios(plant), arguments.folder)


def make_alarm(arguments: argparse.Namespace) -> None:
    plant = read_plant(arguments.plant)
    flows = scenarios.bursting(plant)
    if arguments.near:
        flows = scenarios.nearest_first(plant, flows, (arguments.near[0], arguments.near[1]))
    else:
        random.Random(arguments.seed).shuffle(flows)
    if arguments.sensors is not None and not 0 <= arguments.sensors <= len(flows):
        raise ValueError(f"--sensors must be from 0 to {len(flows)}, the number of flows that can burst")
    flows = flows[:arguments.sensors]
    if arguments.period_ms and any(flow.min_period_ms > arguments.period_ms for flow in flows):
        raise ValueError("--period-ms is under the flows' min_period_ms; make a copy of the plant with 'faster' first")
    events = scenarios.alarms(flows, arguments.at_s, arguments.for_s, arguments.period_ms)
    print(scenario_text(scenarios.scenario(f"{len(flows)} sensors burst.", events, until_s=arguments.at_s
                                           + arguments.for_s, from_s=arguments.at_s, tail_s=3)), end="")


def make_faster(arguments: argparse.Namespace) -> None:
    plant = read_plant(arguments.plant)
    bursting = set(scenarios.bursting(plant))
    flows = [replace(flow, min_period_ms=min(flow.period_ms, arguments.min_period_ms)) if flow in bursting else flow
             for flow in plant.flows]
    write_plant(Plant(plant.name, plant.radio, plant.devices, flows), {}, arguments.folder)


def positive(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError("must be 1 or more")
    return int(text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    command = commands.add_parser("site", help="a site like Marrowind, with the standard scenarios")
    command.set_defaults(make=make_site)
    command.add_argument("folder", type=Path)
    command.add_argument("--scale", type=float, default=1, help="1 is 2,580 devices and 6 gateways")
    command.add_argument("--devices", type=positive, help="not counting gateways")
    command.add_argument("--gateways", type=positive)
    command.add_argument("--area-per-device-m2", type=positive, default=site.Plan.area_per_device_m2)
    command.add_argument("--uneven-layout", action="store_true", help="crowded and sparse areas, gateways off centre")
    command.add_argument("--uneven-traffic", action="store_true",
                         help="other periods, deadlines and payloads, several flows a device, and repeaters")
    command.add_argument("--seed", type=int, default=1)

    command = commands.add_parser("uneven", help="one of five kinds of site that are unlike Marrowind")
    command.set_defaults(make=make_uneven)
    command.add_argument("kind", choices=kinds.KINDS,
                         help=" ".join(f"{name}: {kind.__doc__}" for name, kind in kinds.KINDS.items()))
    command.add_argument("folder", type=Path)
    command.add_argument("--seed", type=int, default=1)

    command = commands.add_parser("line", help="a line of sensors with a valve at its end")
    command.set_defaults(make=make_line)
    command.add_argument("folder", type=Path)
    command.add_argument("--hops", type=positive, default=8)
    command.add_argument("--spacing-m", type=float, default=26)
    command.add_argument("--abreast", type=positive, default=1, help="relays side by side at each hop")

    command = commands.add_parser("herd", help="many sensors that all see the same best parent")
    command.set_defaults(make=make_herd)
    command.add_argument("folder", type=Path)
    command.add_argument("--nodes", type=positive, default=300)
    command.add_argument("--parents", type=positive, default=5, help="the best one and the slightly worse ones")
    command.add_argument("--period-ms", type=positive, default=1000, help="the alarm halves it")
    command.add_argument("--seed", type=int, default=1)

    command = commands.add_parser("measured", help="a plant on the nodes and links of a k7 trace")
    command.set_defaults(make=make_measured)
    command.add_argument("trace", type=Path)
    command.add_argument("folder", type=Path)
    command.add_argument("--gateways", type=positive, default=3)
    command.add_argument("--seed", type=int, default=1)

    command = commands.add_parser("alarm", help="print an alarm for a plant; a larger one includes every smaller one")
    command.set_defaults(make=make_alarm)
    command.add_argument("plant", type=Path)
    command.add_argument("--sensors", type=int, help="default: all that can burst")
    command.add_argument("--period-ms", type=float, help="default: each flow's min_period_ms")
    command.add_argument("--near", type=float, nargs=2, metavar=("X_M", "Y_M"), help="default: all over the plant")
    command.add_argument("--at-s", type=positive, default=60)
    command.add_argument("--for-s", type=positive, default=120)
    command.add_argument("--seed", type=int, default=1)

    command = commands.add_parser("faster", help="copy a plant, letting the sensors that can burst do so faster")
    command.set_defaults(make=make_faster)
    command.add_argument("plant", type=Path)
    command.add_argument("folder", type=Path)
    command.add_argument("--min-period-ms", type=float, required=True)

    command = commands.add_parser("vary", help="copy a plant, with another number of radios or more time to settle")
    command.set_defaults(make=make_variant)
    command.add_argument("plant", type=Path)
    command.add_argument("folder", type=Path)
    command.add_argument("--radios", type=positive, help="for each gateway")
    command.add_argument("--settle", type=positive, default=0, metavar="SECONDS",
                         help="puts off the scored seconds, the end, and each event that does not hold from the start")

    arguments = parser.parse_args()
    try:
        arguments.make(arguments)
    except (OSError, ValueError) as error:
        parser.exit(2, f"{error}\n")


if __name__ == "__main__":
    main()
