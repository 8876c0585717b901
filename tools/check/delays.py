"""How slow the slowest deliveries were. These are figures, not promises."""
from itertools import product

from check.plan import SEATS
from check.record import Diary, Record, micros
from check.verdict import Verdict

WINDOWS_S = ((-6, -1), (-1, 1), (1, 6))


def tail(values: list[int]) -> str:
    values = sorted(values) or [0]
    shares = {"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "max": 1}
    return ", ".join(f"{name} {values[int(share * (len(values) - 1))] / 1000:.1f}" for name, share in shares.items())


def measure_delays(record: Record, verdict: Verdict) -> None:
    for file in sorted((record.folder / "machines").iterdir()):
        naps = sorted(((int(late), time) for time, (late,) in Diary([file]).of("late", "")), reverse=True)
        verdict.figures[f"wake-ups over 10 ms late on the machine of {file.stem}"] = ", ".join(
            [str(len(naps)), *(f"{late / 1000:.0f} ms at {time / 1e6:.1f} s" for late, time in naps[:3])])
    for kind in ("reading", "status"):
        lags = [int(fields[-1]) for name in record.flows for _, fields in record.told(kind, name)]
        verdict.figures[f"from a {kind}'s time to its callback, ms"] = tail(lags)
    readings: list[tuple[int, int | None]] = []
    for name in record.plan.alarm_flows:
        handed = {fields[0]: time for time, fields in record.told("reading", name, SEATS[0])}
        readings += [(time, handed.get(fields[0])) for time, fields in record.devices.of("sent", name)]
    firsts = {fault.type: fault for fault in reversed(record.plan.faults)
              if fault in record.splits() or record.gateways.intersection(fault.devices) and not fault.on_the_air()}
    for (kind, fault), window in product(firsts.items(), WINDOWS_S):
        start, end = (micros(fault.at_s + edge) for edge in window)
        sent = [(time, arrival) for time, arrival in readings if start <= time < end]
        delays = [arrival - time for time, arrival in sent if arrival is not None]
        verdict.figures[f"alarm readings {window[0]} to {window[1]} s from the first {kind} of a gateway"] = (
            f"{len(delays)} of {len(sent)} delivered, ms: {tail(delays)}")
