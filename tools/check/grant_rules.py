"""A sensor's application hears its flow's state, as docs/library.md says."""
import audit

from check.flow_rules import Views
from check.record import Record, micros
from check.verdict import Verdict

# A word that is lost is sent again within this.
REPEATED_IN = 60 * audit.SECOND


def check_grants(record: Record, views: Views, verdict: Verdict) -> None:
    """Judges each sensor's last word, if neither a fault nor a controller has changed anything for a minute."""
    end = micros(record.plan.stop_s)
    since = end - REPEATED_IN
    if any(micros(fault.at_s + fault.for_s) > since for fault in record.plan.faults):
        return
    for seats in zip(*views.values()):
        name, device = seats[0].name, seats[0].device
        admitted = any(flow.admitted_throughout(since, end) for flow in seats)
        if seats[0].down or not admitted and any("admitted" in flow.states_during(since, end) for flow in seats):
            continue
        if record.plan.written_flow and not admitted:
            continue  # The Modbus server is a controller too, and may have admitted it.
        started = max((back for _, back in record.outages(device, "power_off")), default=0)
        words = ["pending", *(state for time, (state,) in record.devices.of("state", name) if started <= time <= end)]
        verdict.expect("wrong_grant", (words[-1] == "admitted") == admitted, f"{name}: its sensor holds {words[-1]}")
    verdict.expect("untried", verdict.checked["wrong_grant"] > 0, "nothing put wrong_grant to the test")
