"""Draws a plan from a seed. Gateways, controllers, devices and bridges fail independently, and the plant is changed
meanwhile, so all of these overlap."""
from collections.abc import Iterator
from dataclasses import replace
from itertools import chain, product
from pathlib import Path
from random import Random

from check.changes import TWIN
from check.plan import BACKUP, BROKER, MODBUS, MQTT, REVOKED, SEATS, Fault, Plan, make_plan, named, rows_of

FIRST_S, LAST_S = 20, 100
CALM_S, SHORT_CALM_S = 71, 8
# Losing a second disk within the 10 s of a repair is outside the promise.
AFTER_A_LOST_DISK_S = 11
# Longer than a controller is watched for taking a valve back.
BETWEEN_TAKEOVERS_S = 6
CONTROLLER_FAULTS = ("power_off", "pause", "take_over", "deaf", "crossed", "split")


def end_of(faults: list[Fault]) -> float:
    return max(fault.end_s for fault in faults)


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

    def cut_off() -> list[Fault]:
        gateway = any_one()
        others = [name for name in (*gateways, *SEATS) if name not in gateway]
        return [Fault("partition", 0, a_while(), sides=[gateway, others])]

    filled = [Fault("full", 0, 10, gateways[-1:]), Fault("power_off", 4, 1, gateways[-1:])]
    return [
        [Fault("power_off", 0, 4, gateways)],
        [Fault("power_off", 0, 4, gateways[1:2]), Fault("revoke", 1, 1, [REVOKED])],
        filled if full_disk else [Fault("unwritable", 0, a_while(), any_one())],
        *([Fault(kind, 0, a_while(), any_one())] for kind in ("pause", "stop", "power_off")),
        [Fault("restart", 0, 1, any_one())],
        *([Fault("power_off", 0, a_while(), any_one(), disk=disk)] for disk in ("empty", "damaged", "new_machine")),
        going_back("old"), going_back("backup"), cut_off()]


def gateway_faults(gateways: list[str], full_disk: bool, random: Random) -> Iterator[Fault]:
    episodes = gateway_episodes(gateways, full_disk, random)
    chosen = episodes[:3] + random.sample(episodes[3:], 4)
    random.shuffle(chosen)
    now = FIRST_S + random.uniform(0, 3)
    for episode in chosen:
        yield from (replace(fault, at_s=now + fault.at_s) for fault in episode)
        lost = any(fault.disk != "kept" for fault in episode)
        now += end_of(episode) + (AFTER_A_LOST_DISK_S if lost else random.uniform(3, 6))


def clashes(start: float, end: float, others: list[Fault], before: float, after: float) -> bool:
    return any(other.at_s - before < end and start < other.end_s + after for other in others)


def partitions(kind: str, gateways: list[str], seats: tuple[str, str], random: Random) -> list[list[list[str]]]:
    """The sides of each. `crossed` gives each controller gateways of its own, which a `split` also keeps apart."""
    mixed, count = random.sample(gateways, len(gateways)), random.randint(1, len(gateways) - 1)
    near, far = mixed[:count], mixed[count:]
    return {"deaf": [[[seats[0]], gateways]],
            "crossed": [[[seats[0]], far], [[seats[1]], near]],
            "split": [[[seats[0], *near], [seats[1], *far]]]}[kind]


def controller_faults(gateways: list[str], valves: list[str], others: list[Fault], random: Random) -> Iterator[Fault]:
    """Each kind comes once, to the one in charge. Before a paused one wakes, a valve restarts, and must still have its
    fence. Controllers that were apart may each be left with some valves, so one then takes them all."""
    blackouts = [fault for fault in others if fault.devices == gateways]
    repairs = [fault for fault in others if fault.disk != "kept"]

    def fits(kind: str) -> bool:
        """Without gateways nobody can take over, and a disk's repair needs the others."""
        end = now + for_s + (BETWEEN_TAKEOVERS_S if kind in ("crossed", "split") else 0)
        return not (clashes(now, end, blackouts, BETWEEN_TAKEOVERS_S, 2 * BETWEEN_TAKEOVERS_S)
                    or kind == "split" and clashes(now, now + for_s, repairs, 1, AFTER_A_LOST_DISK_S))

    kinds = random.sample(CONTROLLER_FAULTS, len(CONTROLLER_FAULTS))
    now, (first, other) = FIRST_S + random.uniform(0, 5), SEATS
    while kinds:
        for_s = random.uniform(3, 5)
        if not (kind := next(filter(fits, kinds), "")):
            now += 1
            continue
        kinds.remove(kind)
        if kind in ("power_off", "pause"):
            yield Fault(kind, now, for_s, [first])
        elif kind != "take_over":
            for sides in partitions(kind, gateways, (first, other), random):
                yield Fault("partition", now, for_s, sides=sides)
        if kind == "pause":
            yield Fault("power_off", now + 2, 0.2, [random.choice(valves)])
        if kind in ("crossed", "split"):
            now += for_s + BETWEEN_TAKEOVERS_S
        if kind in ("crossed", "split", "take_over"):
            yield Fault("take_over", now, for_s := 0, [other])
        first, other = other, first
        now += for_s + BETWEEN_TAKEOVERS_S + random.uniform(0, 2)


def changes(sensors: list[str], valves: list[str], blackouts: list[Fault], random: Random) -> Iterator[Fault]:
    """Each `apply` has time to tell the gateways. A device with a new key is started 5 s into it. A tighter deadline
    comes last, since one that is not granted would be tried again by each later `apply`."""
    chosen = random.sample(sensors, 5)
    episodes = [[("remove", chosen[0]), ("return", chosen[0])], [("twin", chosen[1] + TWIN)],
                [("replace", random.choice((chosen[2], random.choice(valves))))],
                [("loosen", chosen[3]), ("tighten", chosen[3])], [("overreach", chosen[4])]]
    now = FIRST_S + random.uniform(0, 10)
    for change, device in chain(*sorted(random.sample(episodes, 3), key=lambda steps: steps[0][0] == "loosen")):
        for_s = {"remove": 8, "replace": 8, "loosen": 8, "tighten": 24}.get(change, 14)
        while clashes(now, now + for_s, blackouts, 0, BETWEEN_TAKEOVERS_S):
            now += 1
        yield Fault("apply", now, for_s, [device], change=change)
        if change in ("return", "twin", "replace"):
            yield Fault("power_off", now + 5, 0.2, [device])
        now += for_s + random.uniform(0, 3)


def bridge_faults(random: Random) -> Iterator[Fault]:
    now = FIRST_S + random.uniform(0, 5)
    for kind, name in random.sample(list(product(("power_off", "pause"), (MODBUS, MQTT, BROKER))), 6):
        fault = Fault(kind, now, random.uniform(1, 5), [name])
        yield fault
        now = fault.end_s + random.uniform(6, 14)


def device_faults(devices: list[str], others: list[Fault], random: Random) -> Iterator[Fault]:
    """Any device may be another's relay."""
    now = FIRST_S + random.uniform(0, 5)
    while now < LAST_S:
        kind, for_s = random.choice(("power_off", "pause", "obstruct")), random.uniform(2, 6)
        busy = {name for other in others if now - 1 < other.at_s < now + for_s + 1 for name in other.devices}
        yield Fault(kind, now, for_s, random.sample([name for name in devices if name not in busy], 3),
                    loss_db=120 if kind == "obstruct" else 0)
        now += for_s + random.uniform(1, 8)


def backup(gateways: list[str], others: list[Fault]) -> Fault:
    """It follows the last `apply`, since the two exclude each other. It may meet any fault that leaves it a copy of
    every row: not a blackout, a split or a disk's repair."""
    worst = [fault for fault in others if fault.devices == gateways or fault.splits(gateways) or fault.disk != "kept"]
    now = end_of([fault for fault in others if fault.type == "apply"]) + 1
    while clashes(now, now, worst, 2, AFTER_A_LOST_DISK_S):
        now += 1
    return Fault("backup", now, 0, [BACKUP])


def draw_plan(plant: Path, seed: int, short: bool, full_disk: bool) -> Plan:
    random, gateways, plan = Random(seed), named(plant, "gateway"), make_plan(plant, short=True)
    flows = rows_of(plant / "flows.csv")
    # The history's marks can be held against the controllers' only while the Modbus server is not one too.
    written = random.choice([row for row in flows if row["direction"] == "down"]) if seed % 3 == 0 else {}
    valves = [name for name in named(plant, "actuator") if name != written.get("device")]
    closed = next(row["device"] for row in flows if row["flow"] == plan.closed_flow)
    faults = list(gateway_faults(gateways, full_disk, random))
    faults += list(controller_faults(gateways, valves, faults, random))
    edits = list(changes([name for name in named(plant, "sensor") if name != closed], valves,
                         [fault for fault in faults if fault.devices == gateways], random))
    edited = {fault.devices[0] for fault in edits}
    faults += list(device_faults([name for name in named(plant, "sensor", "actuator", "repeater")
                                  if name not in edited], faults, random))
    faults += [*edits, *bridge_faults(random)]
    faults.append(backup(gateways, faults))
    # The disks are read at the end, so the last repair needs its time too.
    stop_s = round(end_of(faults) + (SHORT_CALM_S if short else CALM_S) + 1)
    return replace(plan, faults=faults, stop_s=stop_s, bridged=True, written_flow=written.get("flow", ""),
                   limited_until_s=random.uniform(LAST_S / 2, LAST_S),
                   limited_flows=[row["flow"] for row in flows if row["device"] in (closed, valves[0])])
