"""What docs/operations.md promises of `punctual apply`."""
import json
from typing import Any

import audit

from check.changes import CLOSING_APPLY, LOOSER
from check.gateway_rules import RECONNECT, absences
from check.plan import SWEEPER, Fault
from check.record import Life, Record, micros, overlaps, span_of
from check.verdict import Verdict

Outcome = dict[str, Any]


def outcomes(record: Record) -> list[tuple[Fault, Outcome]]:
    """What each `apply` printed. Empty if it failed, or did not end in time."""
    return [(fault, json.loads((record.folder / "changes" / f"apply-{index}.json").read_text() or "{}"))
            for index, fault in enumerate(record.plan.of_type("apply"))]


def restart_for(record: Record, fault: Fault) -> int:
    """When the device is next started, with its new file."""
    return min(start for start, _ in record.outages(fault.devices[0]) if start > micros(fault.at_s))


def check_outcome(record: Record, fault: Fault, outcome: Outcome, verdict: Verdict) -> None:
    """A tighter deadline may go either way. One that no path can meet must be turned down before any device hears."""
    kept = [flow["flow"] for flow in outcome.get("kept", [])]
    as_it_should = {"overreach": kept == record.flows_of(fault) and "version" not in outcome,
                    "tighten": bool(kept) or "version" in outcome}.get(fault.change, bool(outcome.get("told")))
    verdict.expect("not_applied", as_it_should, f"{fault.change} {fault.devices[0]}: {outcome}")


def check_told(record: Record, life: Life, version: int, since: int, verdict: Verdict) -> None:
    due = max(since, life.start) + RECONNECT
    for start, end in sorted(record.outages(life.seat, "pause") + record.dark
                             + [span for span, _ in record.cut_off(life.seat)]):
        if start <= due:
            due = max(due, end + RECONNECT)
    if due < life.end:
        verdict.expect("not_told", any(time <= due and int(told) >= version
                                       for time, (told,) in life.diary.of("directory", "")),
                       f"{life.seat} has not heard of version {version} by {due} us")


def check_old_key(record: Record, fault: Fault, outcome: Outcome, verdict: Verdict) -> None:
    """The device goes on with it until it is restarted. A gateway that did not answer has yet to be told."""
    since, until = micros(fault.end_s), restart_for(record, fault)
    untold = [(away.end if away.crashed else away.start, away.end + RECONNECT) for away in absences(record)
              if away.gateway in outcome["silent"]]
    for name in record.flows_of(fault):
        heard = record.acknowledged(name)
        for payload, sent in record.offered(name).items():
            if since < sent < until - record.duration(name, "deadline_ms") and not overlaps(untold, sent, sent):
                verdict.expect("old_key", payload not in heard, f"{name}: {payload} of {sent} us was acknowledged")


def check_deadline(record: Record, name: str, life: Life, verdict: Verdict) -> None:
    """The other rules allow the loosened deadline throughout. This one holds the first before it, and again after."""
    first, sent = record.duration(name, "deadline_ms") // LOOSER, record.offered(name)
    loosened = micros(record.changes("loosen")[0].at_s)
    tightened = record.end
    for fault, outcome in outcomes(record):
        if fault.change == "tighten" and not outcome.get("kept", True):
            start, end = span_of(fault)
            in_force = (time for time, (deadline,) in life.diary.of("deadline", name)
                        if time > start and int(deadline) == first)
            tightened = end if life.start > end else next(in_force, record.end)
    for time, (payload, *_) in life.diary.of("reading", name):
        if payload in sent and not overlaps([(loosened, tightened)], sent[payload], time):
            verdict.expect("late", time - sent[payload] <= first, f"{name} at {life.seat}: {payload} at {time} us")


def check_hop_key(record: Record, verdict: Verdict) -> None:
    """An `apply` may be stopped as it waits for the key that a revocation brings, but a later one must finish."""
    closing = record.folder / CLOSING_APPLY
    for _, outcome in outcomes(record)[-1:]:
        if "unfinished" in outcome:
            last = json.loads(closing.exists() and closing.read_text() or "{}")
            verdict.expect("not_applied", bool(last) and "unfinished" not in last, f"at the end: {last or outcome}")


def check_changes(record: Record, verdict: Verdict) -> None:
    check_hop_key(record, verdict)
    for fault, outcome in outcomes(record):
        check_outcome(record, fault, outcome, verdict)
        if "version" not in outcome:
            continue
        for life in record.lives:
            check_told(record, life, outcome["version"], micros(fault.end_s), verdict)
        verdict.expect("not_told", any(int(version) >= outcome["version"] for _, (version,)
                                       in record.historians[SWEEPER].of("directory", "")),
                       f"version {outcome['version']} is gone at the end")
        if fault.change in ("remove", "replace"):
            check_old_key(record, fault, outcome, verdict)
        for name in record.flows_of(fault):
            if fault.change == "loosen":
                for life in record.lives:
                    check_deadline(record, name, life, verdict)
            if fault.change in ("return", "replace", "twin"):
                back = restart_for(record, fault) + audit.SECOND
                verdict.expect("not_joined", any(time > back for time in record.acknowledged(name).values()),
                               f"{name}: nothing is acknowledged with its new key")
