"""Nothing that was acknowledged is lost, from the disks or from the history, and history invents nothing."""
from collections import Counter
from itertools import pairwise

import audit

from check.plan import HALF_BLIND, LIMITED, PROBER, SWEEPER
from check.record import Answer, Record, count_copies
from check.verdict import Verdict


class FlowPast:
    def __init__(self, record: Record, name: str, verdict: Verdict, tally: Counter[str], tolerance: int) -> None:
        self.tolerance = tolerance
        self.record, self.name, self.verdict, self.tally = record, name, verdict, tally
        self.offered, self.acknowledged = record.offered(name), record.acknowledged(name)
        # Each has the time that orders it. After a takeover, a valve may be handed a command that was issued earlier.
        self.true_rows = self.offered
        if record.is_valve(name):
            self.true_rows = {fields[0]: time for time, fields in record.devices.of("handed", name)}

    def fail(self, rule: str, details: list[str]) -> None:
        self.verdict.add(self.name, ((rule, detail) for detail in details))

    def check_disks(self) -> None:
        for moment, copies in self.record.copies.items():
            # No gateway ran then, so what reached a controller just afterwards had been acknowledged too.
            due = [payload for payload, time in self.acknowledged.items() if time <= moment + audit.SECOND]
            held = copies.get(self.name, Counter())
            self.verdict.count(len(due), "unreplicated")
            self.fail("unreplicated", [f"{payload} is on {held[payload]} disks at {moment} us"
                                       for payload in due if held[payload] < 2])
            self.tally.update(f"at {moment / audit.SECOND:.0f} s on {min(3, held[payload])} disks" for payload in due)

    def due_in(self, answer: Answer) -> set[str]:
        """A receipt is filed under when its command was handed over, up to D after it was sent."""
        lag = self.record.duration(self.name, "deadline_ms") + audit.TELLING if self.record.is_valve(self.name) else 0
        since, until = answer.since + self.tolerance, answer.until - self.tolerance - lag
        return {payload for payload, time in self.acknowledged.items()
                if time < answer.asked and since + lag <= self.offered.get(payload, time) < until}

    def check_rows(self, answer: Answer, rows: list[str]) -> None:
        self.verdict.count(len(rows), "history_wrong")
        self.fail("history_wrong", [f"{row} never arrived, asked at {answer.asked} us" for row in rows
                                    if row not in self.true_rows])
        times = [self.true_rows[row] for row in rows if row in self.true_rows]
        self.fail("history_wrong", [f"out of order or twice, asked at {answer.asked} us"
                                    for earlier, later in pairwise(times) if earlier >= later])
        if answer.since > -self.record.zero_unix:
            timed = self.record.timed_rows(answer)
            self.verdict.count(len(timed), "history_span")
            self.fail("history_span", [
                f"{row.payload} of {row.earliest} us is not from {answer.since} until {answer.until} us"
                for row in timed if row.latest < answer.since or row.earliest >= answer.until])

    def check_answer(self, answer: Answer, final: bool) -> None:
        """A final answer must be whole even if it doubts that: no pair of disks was lost at once."""
        rows = [row.partition(":")[0] for row in answer.rows]
        self.check_rows(answer, rows)
        due = self.due_in(answer)
        missing = due.difference(rows)
        if final or not answer.doubt:
            rule = "history_lost" if final else "history_not_whole"
            self.verdict.count(len(due), rule)
            self.fail(rule, [f"{payload} is missing, asked at {answer.asked} us" for payload in missing])
        self.tally[f"{'final' if final else 'live'} answers, {'in doubt' if answer.doubt else 'whole'}"
                   f"{', short' if missing else ''}"] += 1

    def check_times(self) -> None:
        rows = [] if self.record.is_valve(self.name) else self.record.final_rows("arrivals", self.name)
        self.verdict.count(len(rows), "history_time")
        self.fail("history_time", [f"{row.payload} of {sent} us is labelled {row.earliest} to {row.latest}"
                                   for row in rows if (sent := self.offered.get(row.payload)) is not None
                                   and not row.earliest - self.tolerance <= sent <= row.latest + self.tolerance])


def check_backups(record: Record, verdict: Verdict) -> None:
    """A backup says whether it lacks a store, and one store can be done without."""
    for began, status, stores in record.backups:
        lacked = len(record.gateways) - len(stores)
        verdict.expect("backup_status", status == min(lacked, 1), f"it exited with {status}, and lacks {lacked} stores")
        if lacked > 1:
            continue
        copies = count_copies(stores)
        for name in record.flows:
            due = [payload for payload, time in record.acknowledged(name).items() if time < began]
            verdict.count(len(due), "backup_short")
            verdict.add(name, (("backup_short", f"{lost} is missing") for lost in due if not copies[name][lost]))


def check_storage(record: Record, verdict: Verdict, clock_tolerance: int) -> None:
    tally: Counter[str] = Counter()
    for name in record.flows:
        past = FlowPast(record, name, verdict, tally, clock_tolerance)
        past.check_disks()
        for historian in record.historians.keys() & {PROBER, HALF_BLIND, LIMITED}:
            for answer in record.answers(historian, "probe", name):
                past.check_answer(answer, final=False)
        unanswered = Answer(record.end, record.end, -record.zero_unix, 2 * record.end, "", [])
        whole_past = record.answers(SWEEPER, "arrivals", name) or [unanswered]
        for answer in whole_past + record.answers(SWEEPER, "span", name):
            past.check_answer(answer, final=True)
        past.check_times()
    verdict.figures.update(sorted(tally.items()))
