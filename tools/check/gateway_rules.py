"""One gateway's absence stops neither delivery nor history, as docs/gateways.md says."""
from bisect import bisect_left
from itertools import combinations, pairwise
from math import inf
from typing import NamedTuple

import audit

from check.plan import HALF_BLIND, LIMITED, REVOKED, SEATS
from check.record import Answer, Record, Span, micros, overlaps, span_of
from check.verdict import Verdict

REPAIR = 10 * audit.SECOND
# For a gateway to start, and for the others to dial it again.
RECONNECT = 3 * audit.SECOND
LONGEST_STALL = audit.SECOND // 2
UNKNOWN_COMMANDS = "a controller and a gateway failed together, so commands that were sent at this time may be missing"
# The 2 s of that warning, and a second for the gateways' date of the silence.
TOGETHER = 3 * audit.SECOND


class Absence(NamedTuple):
    """A gateway may be away from `start` to `end`, and must be fit to answer again by `fit`."""
    gateway: str
    start: int
    end: int
    fit: int
    crashed: bool
    disk_lost: bool


def absences(record: Record) -> list[Absence]:
    """A partition counts for all, unless it only keeps gateways from one controller."""
    whole = [fault for fault in record.plan.faults
             if fault in record.splits() or any("controller" in side for side in fault.sides)]
    faults = [(fault, record.gateways if fault in whole else record.gateways.intersection(fault.devices),
               micros(fault.at_s - fault.took_s), micros(fault.end_s))
              for fault in record.plan.faults if not fault.on_the_air()]
    any_away = audit.joined((start, end) for _, gateways, start, end in faults if gateways)
    found = [Absence(gateway, 0, 0, RECONNECT, False, False) for gateway in record.gateways]
    for fault, gateways, start, end in faults:
        crashed = fault.type == "power_off"
        # It can catch up only once all the others are there.
        all_back = next((last for first, last in any_away if first <= end <= last), end)
        found += [Absence(gateway, start, end, all_back + REPAIR if crashed else end + RECONNECT, crashed,
                          fault.disk != "kept") for gateway in gateways]
    return found


def possible_losses(record: Record, away: list[Absence]) -> list[tuple[int, Span]]:
    """From when on, and about which span, history may say that two disks have lost it. A crash alone loses none."""
    # Any absence holds up a repair. A loss that is planned for the very end of a repair's time is after it, however
    # punctual the script was.
    repairs = audit.joined((absence.start, absence.fit - audit.TELLING) for absence in away)
    losses = []
    for one, other in combinations((absence for absence in away if absence.disk_lost), 2):
        together = any(start <= one.start < end and start <= other.start < end for start, end in repairs)
        if one.gateway != other.gateway and together:
            back = max(one.end, other.end)
            losses.append((back, (-record.zero_unix, record.zero_unix if record.clocks_stepped else back + RECONNECT)))
    return losses


def unknown_commands(record: Record) -> list[tuple[float, Span]]:
    """Around each silence of a controller with which two gateways crashed, or one fell silent. Each span comes with
    the time until which it may be doubted: a controller that lives to come back writes all its rows."""
    def near(spans: list[Span], time: int) -> bool:
        return any(abs(start - time) <= TOGETHER for start, _ in spans)

    splits = [span_of(fault) for fault in record.splits()]
    silences = splits + [span for name in record.gateways for span in record.outages(name, "pause")]
    unknown = []
    for seat in (*SEATS, "modbus"):
        for start, end in record.outages(seat) + splits:
            crashes = sum(near(record.outages(name, "power_off"), start) for name in record.gateways)
            if near(silences, start) or crashes > 1:
                dies = any(start <= death <= end + REPAIR for death, _ in record.outages(seat, "power_off"))
                unknown.append((inf if dies else end + REPAIR, (start - TOGETHER, start + TOGETHER)))
    return unknown


def check_doubts(record: Record, away: list[Absence], verdict: Verdict) -> None:
    def may_doubt(historian: str, answer: Answer) -> bool:
        unfit = {absence.gateway for absence in away
                 if absence.start <= answer.given and answer.asked <= absence.fit}
        if historian == HALF_BLIND:
            unfit.add(record.last_gateway)
        # A gateway whose disk was full has dropped its oldest rows, and says so.
        dropped = {f"{name}: part of this time is past {name}'s retention": name
                   for name in record.gateways for start, end in record.outages(name, "full")
                   if start <= answer.given and answer.since < end}
        if answer.doubt in dropped:
            return True
        unfit.update(dropped[reason] for reason in answer.doubt.split("; ") if reason in dropped)
        known = (span for since, span in losses if since <= answer.given)
        ended = historian == LIMITED and answer.given > record.credential_end - audit.TELLING
        return historian == REVOKED or ended or len(unfit) >= 2 or overlaps(known, answer.since, answer.until)

    losses = possible_losses(record, away)
    unknown = unknown_commands(record)
    for historian, diary in record.historians.items():
        for kind, name in diary.lines.keys() - {("directory", "")}:
            for answer in record.answers(historian, kind, name):
                in_doubt = (span for until, span in unknown if answer.asked <= until)
                if kind == "commands" and overlaps(in_doubt, answer.since, answer.until):
                    reasons = (reason for reason in answer.doubt.split("; ") if reason != UNKNOWN_COMMANDS)
                    answer = answer._replace(doubt="; ".join(reasons))
                if not may_doubt(historian, answer):
                    verdict.expect("needless_doubt", not answer.doubt,
                                   f"{name}, asked by {historian} at {answer.asked} us: {answer.doubt}")


def check_stalls(record: Record, away: list[Absence], verdict: Verdict) -> None:
    """There is no election, so readings go on while a single gateway is away."""
    for seat in SEATS:
        times = sorted(time for name in record.flows for time, _ in record.told("reading", name, seat))
        deprived = record.outages(seat) + [(start, end + RECONNECT) for (start, end), _ in record.cut_off(seat)]
        for absence in away:
            start, end = absence.start, absence.end
            others = [(other.start, other.end + RECONNECT) for other in away if other.gateway != absence.gateway]
            if not overlaps(others + deprived, start, end):
                edges = [start, *times[bisect_left(times, start):bisect_left(times, end)], end]
                stall = max(later - earlier for earlier, later in pairwise(edges))
                verdict.expect("stalled", stall <= LONGEST_STALL,
                               f"{seat} had no reading for {stall} us, with {absence.gateway} away from {start} us")


def check_gateways(record: Record, verdict: Verdict) -> None:
    away = absences(record)
    check_doubts(record, away, verdict)
    check_stalls(record, away, verdict)
