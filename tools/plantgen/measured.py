"""A plant on the nodes of a k7 trace, which gives links but no roles or flows."""
import csv
import gzip
import random
from collections import Counter
from pathlib import Path

from plantgen import traffic
from plantgen.files import Device, Plant, Scenario
from plantgen.scenarios import alarms, bursting, quiet, scenario

VALVE_SHARE = 0.1


def good_neighbours(trace: Path) -> dict[str, set[str]]:
    """Those that hear each other at least half as well as the trace's best link. A missing row adds nothing."""
    delivered: Counter[tuple[str, str]] = Counter()
    reported: set[tuple[str, str]] = set()
    content = gzip.decompress(trace.read_bytes()) if trace.suffix == ".gz" else trace.read_bytes()
    for row in csv.DictReader(content.decode().splitlines()[1:]):
        if row.get("src") and row.get("dst") and row.get("pdr"):
            delivered[row["src"], row["dst"]] += round(100 * float(row["pdr"]))
            if not (row.get("channel") or "").isdigit():
                reported.add((row["src"], row["dst"]))
    # A working network's report on a link speaks for both directions.
    delivered.update({(dst, src): delivered[src, dst] for src, dst in reported if (dst, src) not in delivered})
    if not delivered:
        raise ValueError(f"{trace} has no rows with src, dst and pdr")
    good = max(delivered.values()) / 2
    nodes = sorted({node for link in delivered for node in link}, key=lambda node: (len(node), node))
    return {node: {other for other in nodes if min(delivered[node, other], delivered[other, node]) >= good}
            for node in nodes}


def make(trace: Path, gateway_count: int, name: str, rng: random.Random) -> Plant:
    """Each gateway goes where it has the most good neighbours that no other has. Valves are drawn at random."""
    neighbours = good_neighbours(trace)
    if gateway_count >= len(neighbours):
        raise ValueError(f"--gateways must be under the trace's {len(neighbours)} nodes")
    plant = Plant(name, {"links": str(trace.resolve())})
    others = list(neighbours)
    covered: set[str] = set()
    for _ in range(gateway_count):
        gateway = max(others, key=lambda node: len(neighbours[node] - covered))
        others.remove(gateway)
        covered |= neighbours[gateway] | {gateway}
        plant.devices.append(Device(gateway, "gateway", None, None))
    valves = rng.sample(others, round(VALVE_SHARE * len(others)))
    for node in others:
        plant.devices.append(Device(node, "actuator" if node in valves else "sensor", None, None))
        plant.flows.append(traffic.valve(node) if node in valves else traffic.pressure(node))
    return plant


def scenarios(plant: Plant) -> dict[str, Scenario]:
    return {"quiet": quiet(), "alarm": scenario("Every sensor bursts.", alarms(bursting(plant)))}
