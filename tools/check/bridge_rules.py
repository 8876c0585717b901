"""What docs/integration.md promises to a Modbus client and an MQTT subscriber."""
import math
from bisect import bisect_left
from collections import Counter
from itertools import pairwise

import audit

from check.bridged import DEGRADED, FAIL_SAFE, FAULT, GOOD, STALE, Look
from check.changes import LOOSER
from check.plan import BROKER, MODBUS, MQTT
from check.record import Record, Span, micros, overlaps
from check.verdict import Verdict

STATUS_LIFE = 4 * audit.SECOND
# A stalled broker passes on 0.3 s of readings, which count from the next message after it stalls.
BACKLOG = audit.SECOND // 2
LAST = 5 * audit.SECOND
# The bridge's times are whole milliseconds, on the same clock.
ROUNDING = 1000
# A server gives the most that a reading's age can be, which may be this much over the truth.
AGE_DOUBT = audit.TELLING


class BridgedFlow:
    def __init__(self, record: Record, name: str, verdict: Verdict) -> None:
        self.record, self.name, self.verdict = record, name, verdict
        self.offered = record.offered(name)
        self.life = record.duration(name, "period_ms") + record.duration(name, "deadline_ms")
        self.looks = record.bridged.looks.get(name, [])
        self.readings = record.bridged.readings.get(name, [])
        device = record.flows[name]["device"]
        cuts = audit.joined(record.outages(device, "power_off", "pause", "obstruct"))
        self.marked = [(start + audit.NOTICE, end) for start, end in cuts + record.dark]

    def expect(self, rule: str, holds: bool, what: str, time: int) -> None:
        self.verdict.expect(rule, holds, "" if holds else f"{self.name}: {what} at {time} us")

    def shortest_deadline(self) -> int:
        """The record gives a flow's longest, and `apply` may have loosened it."""
        was_loosened = any(fault.change == "loosen" and self.name in self.record.flows_of(fault)
                           for fault in self.record.plan.faults)
        return self.record.duration(self.name, "deadline_ms") // (LOOSER if was_loosened else 1)

    def check_marked(self, spans: list[Span], claims: list[Span], what: str) -> None:
        """Each claim that the flow is admitted was made at some time in its span."""
        for start, end in spans:
            if start < end:
                self.expect("bridge_unnoticed", not any(start <= since and until < end for since, until in claims),
                            what, start)

    def check_registers(self) -> None:
        newest = 0
        for look in self.looks:
            sampled = self.offered.get(self.record.in_full(self.name, look.value))
            self.expect("modbus_wrong", sampled is not None and newest <= sampled <= look.answered,
                        f"{look.value} was never sent, or is older than the value before it,", look.asked)
            if sampled is not None:
                newest, age = sampled, look.asked - sampled
                fresh = look.quality in (GOOD, DEGRADED) and not self.record.is_valve(self.name)
                self.expect("modbus_age", age <= min(look.age, self.life if fresh else look.age),
                            f"{age} us old, with quality {look.quality} and age {look.age},", look.asked)
        starts = [(end, end + audit.SHORTEST_MARK) for _, end in self.record.outages(MODBUS, "power_off")]
        self.check_marked(self.marked + starts, [look[:2] for look in self.looks if look.quality == GOOD],
                          "Modbus says good")

    def check_blanks(self) -> None:
        """The server may withhold a value only for a reason that the record bears out."""
        row = self.record.flows[self.name]
        recent = 3 * self.record.duration(self.name, "period_ms") + self.shortest_deadline()
        first_watchdog = min((time for time, _ in self.record.devices.of("watchdog", self.name)), default=math.inf)
        for look in self.record.bridged.blanks.get(self.name, []):
            # Every value that is sent is a normal float, so only a range can make it a fault.
            reasons = {FAULT: bool(row.get("min") or row.get("max")),
                       STALE: look.age > recent and not self.showed_since(look, look.answered - recent + AGE_DOUBT),
                       FAIL_SAFE: first_watchdog < look.answered}
            self.expect("modbus_wrong", reasons.get(look.quality, False),
                        f"no value, with quality {look.quality} and age {look.age},", look.asked)

    def showed_since(self, blank: Look, since: int) -> bool:
        """Whether the server that gave the blank had just shown a reading that was sampled after that time."""
        before = bisect_left(self.looks, blank.asked, key=lambda look: look.answered)
        if before == 0 or self.record.is_valve(self.name):
            return False
        last = self.looks[before - 1]
        return (self.offered.get(self.record.in_full(self.name, last.value), since) > since
                and not overlaps(self.record.outages(MODBUS, "power_off"), last.asked, blank.answered))

    def check_writes(self) -> None:
        """`backdated` and `unfenced` see to their deadline and order."""
        lines = self.record.devices.of("handed", self.name)
        handed, times = {fields[0]: time for time, fields in lines}, Counter(fields[0] for _, fields in lines)
        for payload, time in handed.items():
            self.expect("modbus_write", times[payload] == 1 and payload in self.offered,
                        f"{payload} was never written, or came twice,", time)
        for time, (payload,) in self.record.modbus_clients.of("refused", self.name):
            self.expect("not_sent_arrived", payload not in handed, f"{payload} was refused", time)
        for look in self.looks:
            self.expect("false_receipt", handed.get(self.record.in_full(self.name, look.value), self.record.end)
                        <= look.answered, f"Modbus shows {look.value}", look.asked)

    def check_messages(self) -> None:
        zero, stalls = self.record.zero_unix, self.record.outages(BROKER, "pause")
        published = self.record.duration(self.name, "deadline_ms") + audit.TELLING
        times = []
        for got, reading in self.readings:
            sampled = self.offered.get(reading["payload"])
            self.expect("mqtt_wrong", sampled is not None, f"{reading['payload']} was never sent", got)
            if sampled is not None:
                times.append(sampled)
                said = max(reading["sampled_ms"] * 1000, reading["valid_until_ms"] * 1000 - self.life) - zero
                self.expect("mqtt_age", said <= sampled + ROUNDING, f"{reading} was sampled", sampled)
                self.expect("mqtt_backlog", not any(start + BACKLOG < sampled < end - published
                                                    for start, end in stalls), "a stall passed on a reading", sampled)
        for earlier, later in pairwise(times):
            self.expect("mqtt_wrong", earlier < later, "out of order or twice: the reading", later)
        said_at = [status["valid_until_ms"] * 1000 - zero - STATUS_LIFE
                   for _, status in self.record.bridged.statuses.get(self.name, []) if status["state"] == "admitted"]
        self.check_marked(self.marked, [(time, time + ROUNDING) for time in said_at], "MQTT says admitted")

    def check_recovery(self) -> None:
        """Each bridge still passes on a flow that the controllers get."""
        end = micros(self.record.plan.stop_s)
        recent = {fields[0] for time, fields in self.record.told("reading", self.name) if LAST / 2 < end - time < LAST}
        if len(recent) > 1:
            self.expect("bridge_stuck", any(got > end - LAST for got, _ in self.readings), "no reading on MQTT", end)
            self.expect("bridge_stuck", any(look.asked - look.age > end - LAST - self.life for look in self.looks),
                        "no new value on Modbus", end)


def check_bridges(record: Record, verdict: Verdict) -> None:
    if not record.plan.bridged:
        return
    for name in record.flows:
        flow = BridgedFlow(record, name, verdict)
        flow.check_registers()
        flow.check_blanks()
        if name == record.plan.written_flow:
            flow.check_writes()
            verdict.expect("untried", bool(flow.looks), "no write through Modbus was confirmed")
        elif not record.is_valve(name):
            flow.check_messages()
            flow.check_recovery()
    for killed, _ in record.outages(MQTT, "power_off"):
        verdict.expect("mqtt_will", any(abs(got - killed) < audit.SECOND and not said["online"]
                                        for got, said in record.bridged.presence), f"still online after {killed} us")
    for rule in "modbus_age", "mqtt_age", "bridge_stuck":
        verdict.expect("untried", verdict.checked[rule] > 0, f"nothing put {rule} to the test")
