"""History keeps each change of status with its reason and each command with its issuer and outcome, and no others."""
from collections import Counter

import audit

from check.plan import SEATS
from check.record import Life, Record, Row, Span, overlaps
from check.valve_rules import in_charge, tenures
from check.verdict import Verdict

STATES = ("pending", "admitted", "degraded", "refused", "closed")
OUTCOMES = ("confirmed", "not_sent", "unknown")
ISSUER = "operator"
# Commands' rows are written about 100 ms after their outcomes, so a controller that is killed loses its last few.
NOTE_DELAY = 100_000 + audit.TELLING
# A standby that takes over also writes the changes of this long before.
WRITES_BACK = 1_500_000 - audit.TELLING
# An answer is dated 2 ms after its mark, and each has a place within its millisecond.
ANSWER_GAP = 10_000


def check_commands(record: Record, name: str, verdict: Verdict) -> None:
    rows = record.final_rows("commands", name)
    kept = {row.payload: OUTCOMES[row.code] for row in rows if ISSUER in row.text}
    sent = record.offered(name)
    verdict.count(len(rows), "history_wrong")
    verdict.add(name, (("history_wrong", f"the command {payload} is kept {times} times, or was never sent")
                       for payload, times in Counter(row.payload for row in rows).items()
                       if times > 1 or payload not in sent))
    for life in record.lives:
        for time, (payload, outcome) in life.diary.of("result", name):
            # What a controller is asked to send while another has the valve is no command.
            counts = outcome != "not_sent" or all(in_charge(life, name, moment)
                                                  for moment in (time, record.awake_by(life.seat, time + NOTE_DELAY)))
            if counts and time < life.end - NOTE_DELAY:
                verdict.expect("history_command", kept.get(payload) == outcome,
                               f"{name}: {payload} was {outcome} at {time} us, and is kept as {kept.get(payload)}")


def status_writing(record: Record, life: Life) -> list[Span]:
    """The standby writes while it has a valve and is awake."""
    if life.seat == SEATS[0]:
        return [(0, record.end)]
    away = [start for start, _ in record.outages(life.seat)]
    return audit.joined((gained - WRITES_BACK, min([lost, *(time for time in away if time > gained)]) - audit.TELLING)
                        for name in record.flows for gained, lost in tenures(life, name))


def promises_throughout(record: Record, life: Life, name: str, row: Row) -> bool:
    until = record.awake_by(life.seat, row.latest + audit.TELLING)
    return (life.end > until and life.status_at(name, row.earliest - audit.TELLING)[0] == "admitted"
            and all(fields[0] == "admitted" for time, fields in life.diary.of("status", name)
                    if row.earliest - audit.TELLING < time <= until))


def check_silence(record: Record, name: str, row: Row, verdict: Verdict) -> None:
    """Gateways write that a controller fell silent. No controller may have kept the flow admitted through that time."""
    verdict.expect("history_wrong", STATES[row.code] == "degraded"
                   and not any(promises_throughout(record, life, name, row) for life in record.lives),
                   f"{name}: history says that its controller fell silent at {row.earliest} us, and it did not")


def answers_a_mark(record: Record, name: str, row: Row, rows: list[Row]) -> bool:
    """A controller that had the flow admitted may say so just behind the mark of one that was away."""
    return (STATES[row.code] == "admitted"
            and any(STATES[mark.code] in ("degraded", "refused") and 0 < row.earliest - mark.earliest <= ANSWER_GAP
                    for mark in rows)
            and any(life.end > row.earliest and life.status_at(name, row.earliest + ANSWER_GAP)[0] == "admitted"
                    and not overlaps(record.outages(life.seat, "pause"), row.earliest, row.earliest)
                    for life in record.lives))


def check_statuses(record: Record, name: str, writing: list[list[Span]], verdict: Verdict) -> None:
    def tells(row: Row, time: int, fields: list[str]) -> bool:
        return (STATES[row.code], row.text) == (fields[0], fields[2]) and abs(row.earliest - time) < audit.TELLING

    rows = record.final_rows("statuses", name)
    for life, spans in zip(record.lives, writing):
        for time, fields in life.diary.of("status", name):
            if (fields[:2] != ["refused", "other_controller"] and time < life.end - audit.TELLING
                    and overlaps(spans, time, time)):
                verdict.expect("history_status", any(tells(row, time, fields) for row in rows),
                               f"{name}: {fields[0]} ({fields[1]}) at {time} us at {life.seat} is not kept")
    told = record.told("status", name)
    for row in rows:
        if row.latest > row.earliest:
            check_silence(record, name, row, verdict)
    # A Modbus server that takes writes adds marks of its own while no controller runs, which no client sees.
    for row in [] if record.plan.written_flow else [row for row in rows if row.latest == row.earliest]:
        # A kill may come between the writing of a row and its callback.
        dying = any(abs(row.earliest - life.end) < audit.TELLING for life in record.lives)
        verdict.expect("history_wrong", dying or any(tells(row, *line) for line in told)
                       or answers_a_mark(record, name, row, rows),
                       f"{name}: no controller was told of {STATES[row.code]} at {row.earliest} us")


def check_notes(record: Record, verdict: Verdict) -> None:
    writing = [status_writing(record, life) for life in record.lives]
    for name in record.flows:
        check_commands(record, name, verdict)
        check_statuses(record, name, writing, verdict)
