"""The other rules take the library's word for when things happened. These hold that against the clients' own clocks."""
import audit

from check.plan import SEATS
from check.record import Line, Record, overlaps
from check.verdict import Verdict


def check_callbacks(record: Record, process: str, name: str, lines: list[Line], verdict: Verdict) -> None:
    """A line's last field says how long after its time the callback came. That too must be within the deadline."""
    sent, deadline = record.offered(name), record.duration(name, "deadline_ms")
    # No program can help being stopped between its check and its callback.
    pauses = record.outages(process, "pause")
    for time, (payload, *_, lag) in lines:
        came = time + int(lag)
        in_time = came - sent.get(payload, came) <= deadline or overlaps(pauses, time, came)
        verdict.expect("backdated", time <= came and in_time,
                       f"{name} at {process}: what is stamped {time} us came {lag} us later")


def check_telling(record: Record, seat: str, name: str, verdict: Verdict) -> None:
    """A status has no deadline, so it has the time that the audit allows for telling."""
    for time, (*_, lag) in record.told("status", name, seat):
        verdict.expect("backdated", time <= time + int(lag) <= record.awake_by(seat, time + audit.TELLING),
                       f"{name} at {seat}: the status of {time} us came {lag} us later")


def check_clocks(record: Record, verdict: Verdict) -> None:
    for name, row in record.flows.items():
        check_callbacks(record, row["device"], name, record.devices.of("handed", name), verdict)
        sampled = record.offered(name)
        for seat in SEATS:
            readings = record.told("reading", name, seat)
            check_callbacks(record, seat, name, readings, verdict)
            check_telling(record, seat, name, verdict)
            verdict.count(len(readings), "too_young")
            verdict.add(f"{name} at {seat}", (
                ("too_young", f"{payload} of {sampled[payload]} us is said to be of {sent_after} us or later")
                for _, (payload, sent_after, _) in readings
                if payload in sampled and sampled[payload] < int(sent_after)))
