"""Draws a plan from a seed. Gateways, controllers and devices fail independently, so their faults overlap."""
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from random import Random

from check.plan import REVOKED, SEATS, Fault, Plan, make_plan, named

FIRST_S, LAST_S = 20, 100
CALM_S, SHORT_CALM_S = 71, 8
# Losing a second disk within the 10 s of a repair is outside the promise.
AFTER_A_LOST_DISK_S = 11
# Longer than a controller is watched for taking a valve back.
BETWEEN_TAKEOVERS_S = 6


def end_of(faults: list[Fault]) -> float:
    return max(fault.at_s + fault.for_s for fault in faults)


def gateway_episodes(gateways: list[str], full_disk: bool, random: Random) -> list[list[Fault]]:
    """Each begins at 0. Every plan has the first three."""
    def any_one() -> list[str]:
        return [random.choice(gateways)]

    def a_while() -> float:
        return random.uniform(1, 5)

    def going_back(disk: str) -> list[Fault]:
        gateway = any_one()
        return [Fault("pause", 0, 1, gateway), Fault("power_off", 3, 1, gateway),
                Fault("power_off", 7, 1, gateway, disk=disk)]

    filled = [Fault("full", 0, 10, gateways[-1:]), Fault("power_off", 4, 1, gateways[-1:])]
    return [
        [Fault("power_off", 0, 4, gateways)],
        [Fault("power_off", 0, 4, gateways[1:2]), Fault("revoke", 1, 1, [REVOKED])],
        filled if full_disk else [Fault("unwritable", 0, a_while(), any_one())],
        *([Fault(kind, 0, a_while(), any_one())] for kind in ("pause", "stop", "power_off")),
        [Fault("restart", 0, 1, any_one())],
        *([Fault("power_off", 0, a_while(), any_one(), disk=disk)] for disk in ("empty", "damaged", "new_machine")),
        going_back("old"), going_back("backup")]


def gateway_faults(gateways: list[str], full_disk: bool, random: Random) -> Iterator[Fault]:
    episodes = gateway_episodes(gateways, full_disk, random)
    chosen = episodes[:3] + random.sample(episodes[3:], 4)
    random.shuffle(chosen)
    now = FIRST_S + random.uniform(0, 3)
    for episode in chosen:
        yield from (replace(fault, at_s=now + fault.at_s) for fault in episode)
        lost = any(fault.disk != "kept" for fault in episode)
        now += end_of(episode) + (AFTER_A_LOST_DISK_S if lost else random.uniform(3, 6))


def controller_faults(valves: list[str], blackout: Fault, random: Random) -> Iterator[Fault]:
    """The one in charge fails. Before a paused one wakes, a valve restarts, and must still have its fence."""
    now, turn = FIRST_S + random.uniform(0, 15), 0
    while now < LAST_S:
        fault = Fault(random.choice(("power_off", "pause")), now, random.uniform(3, 5), [SEATS[turn % 2]])
        # Without gateways, nobody can take over.
        if not blackout.at_s - BETWEEN_TAKEOVERS_S < end_of([fault]) < end_of([blackout]) + 2 * BETWEEN_TAKEOVERS_S:
            turn += 1
            yield fault
            if fault.type == "pause":
                yield Fault("power_off", now + 2, 0.2, [random.choice(valves)])
        now += fault.for_s + BETWEEN_TAKEOVERS_S + random.uniform(0, 15)


def device_faults(devices: list[str], others: list[Fault], random: Random) -> Iterator[Fault]:
    """Any device may be another's relay."""
    now = FIRST_S + random.uniform(0, 5)
    while now < LAST_S:
        kind, for_s = random.choice(("power_off", "pause", "obstruct")), random.uniform(2, 6)
        busy = {name for other in others if now - 1 < other.at_s < now + for_s + 1 for name in other.devices}
        yield Fault(kind, now, for_s, random.sample([name for name in devices if name not in busy], 3),
                    loss_db=120 if kind == "obstruct" else 0)
        now += for_s + random.uniform(1, 8)


def draw_plan(plant: Path, seed: int, short: bool, full_disk: bool) -> Plan:
    random, gateways = Random(seed), named(plant, "gateway")
    faults = list(gateway_faults(gateways, full_disk, random))
    blackout = next(fault for fault in faults if fault.devices == gateways)
    faults += controller_faults(named(plant, "actuator"), blackout, random)
    faults += list(device_faults(named(plant, "sensor", "actuator", "repeater"), faults, random))
    # The disks are read at the end, so the last repair needs its time too.
    stop_s = round(end_of(faults) + (SHORT_CALM_S if short else CALM_S) + 1)
    return replace(make_plan(plant, short=True), faults=faults, stop_s=stop_s)
