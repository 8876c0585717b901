"""What docs/library.md promises of commands, watchdogs and standby controllers."""
from bisect import bisect_left, bisect_right
from itertools import pairwise

import audit

from check.plan import SEATS
from check.record import Life, Record, Span, micros, overlaps, span_of
from check.verdict import Verdict

TAKEOVER = audit.SECOND
STAYS_STANDBY = 5 * audit.SECOND


def check_results(record: Record, life: Life, name: str, verdict: Verdict) -> None:
    receipt_wait = record.duration(name, "deadline_ms") + audit.RECEIPT_WAIT
    handed = {fields[0] for _, fields in record.devices.of("handed", name)}
    ends: dict[str, list[tuple[int, str]]] = {}
    for time, (payload, outcome) in life.diary.of("result", name):
        ends.setdefault(payload, []).append((time, outcome))
        if outcome == "not_sent":
            verdict.expect("not_sent_arrived", payload not in handed, f"{name}: {payload} at {time} us")
    for issued, (payload,) in life.diary.of("command", name):
        found = ends.get(payload, [])
        # A receipt counts until D + 1 s, so `unknown` can only be told just after that.
        told_by = record.awake_by(life.seat, issued + receipt_wait + audit.TELLING)
        due = {"confirmed": issued + receipt_wait, "not_sent": told_by, "unknown": told_by}
        prompt = len(found) == 1 and found[0][0] <= due[found[0][1]]
        verdict.expect("one_result", prompt or not found and life.end <= told_by,
                       f"{name}: {payload} of {issued} us ended as {found}")


def tenures(life: Life, name: str) -> list[Span]:
    changes = [*life.diary.of("charge", name), (life.end, ["lost"])]
    return [(gained, lost) for (gained, fields), (lost, _) in pairwise(changes) if fields == ["gained"]]


def check_valve(record: Record, name: str, verdict: Verdict) -> None:
    """Commands come in the order of their sending. Only the first of a controller that has taken the valve from one
    that still sends may be the older, and nothing of that one's follows it."""
    issued = record.offered(name)
    reigns = {payload: gained for life in record.lives for payload, gained in life.diary.reigns[name].items()}
    for (_, (earlier, _)), (time, (later, _)) in pairwise(record.devices.of("handed", name)):
        before, after = ((reigns.get(payload, 0), issued.get(payload, time)) for payload in (earlier, later))
        verdict.expect("unfenced", before <= after, f"{name}: {later} at {time} us is older than the command before it")


def check_watchdog(record: Record, name: str, verdict: Verdict) -> None:
    device = record.flows[name]["device"]
    patience = (record.duration(name, "watchdog_ms") if record.flows[name].get("watchdog_ms")
                else 3 * record.duration(name, "period_ms") + record.duration(name, "deadline_ms") + TAKEOVER)
    commands = [time for time, _ in record.devices.of("handed", name)]
    barks = [time for time, _ in record.devices.of("watchdog", name)]
    for last, following in pairwise([*commands, record.end]):
        due = record.awake_by(device, last + patience + audit.TELLING)
        if following > due and not overlaps(record.outages(device, "power_off"), last, due):
            verdict.expect("watchdog", any(last < bark <= due for bark in barks),
                           f"{name}: no command after {last} us, and no watchdog")
    for bark in barks:
        verdict.expect("false_watchdog", bisect_right(commands, bark - patience) == bisect_left(commands, bark),
                       f"{name}: at {bark} us, though a command had just come")


def in_charge(life: Life, name: str, moment: int) -> bool:
    return [fields for time, fields in life.diary.of("charge", name) if time <= moment][-1:] == [["gained"]]


def check_takeovers(record: Record, name: str, verdict: Verdict) -> list[int]:
    """Gives how long each took."""
    waits = []
    gains = {seat: [time for time, fields in record.told("charge", name, seat) if fields == ["gained"]]
             for seat in {life.seat for life in record.lives}}
    shared = {span for span, _ in record.cut_off(SEATS[0])} & {span for span, _ in record.cut_off(SEATS[1])}
    for life in record.lives:
        ousted = [span_of(fault) for fault in record.plan.of_type("take_over") if life.seat not in fault.devices]
        unheard = [span for span, near in record.cut_off(life.seat) if not near and span not in shared]
        # A standby can have the valve before the program that killed its primary has noted the time.
        gone = [(micros(fault.at_s - fault.took_s), micros(fault.end_s))
                for fault in record.plan.of_type("power_off", "pause") if life.seat in fault.devices]
        for start, end in gone + ousted + unheard:
            if not life.start <= start <= life.end or not in_charge(life, name, start):
                continue
            wait = min((time - start for seat, times in gains.items() for time in times
                        if seat != life.seat and time >= start), default=record.end)
            waits.append(wait)
            verdict.expect("slow_takeover", wait <= TAKEOVER, f"{name}: {wait} us after {start} us")
            back = min(end + STAYS_STANDBY, micros(record.plan.stop_s))
            kept = any(in_charge(other, name, back) for other in record.lives if other.seat != life.seat)
            verdict.expect("taken_back", kept and not any(end <= time <= back for time in gains[life.seat]),
                           f"{name}: by {life.seat}, which came back at {end} us")
    return waits


def check_one_in_charge(record: Record, name: str, verdict: Verdict) -> None:
    """Each second in which neither the controllers nor their links have lately been disturbed."""
    disturbed = [(0, 0), *record.dark, *map(span_of, record.plan.of_type("partition", "take_over")),
                 *(span for seat in SEATS for span in record.outages(seat))]
    for moment in range(0, micros(record.plan.stop_s), audit.SECOND):
        if not overlaps(disturbed, moment - STAYS_STANDBY, moment + audit.TELLING):
            count = sum(in_charge(life, name, moment) for life in record.lives if life.start <= moment < life.end)
            verdict.expect("one_in_charge", count == 1, f"{name}: {count} controllers have it at {moment} us")


def check_valves(record: Record, verdict: Verdict) -> None:
    waits = []
    for name in filter(record.is_valve, record.flows):
        for life in record.lives:
            check_results(record, life, name, verdict)
        check_valve(record, name, verdict)
        check_watchdog(record, name, verdict)
        if name != record.plan.written_flow:
            check_one_in_charge(record, name, verdict)
        waits += check_takeovers(record, name, verdict)
    verdict.figures["slowest takeover, ms"] = max(waits, default=0) // 1000
