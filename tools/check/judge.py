"""Holds a record against every rule."""
from pathlib import Path

from check.access_rules import check_limits, check_revocation
from check.bridge_rules import check_bridges
from check.change_rules import check_changes
from check.clock_rules import check_clocks
from check.delays import measure_delays
from check.flow_rules import check_flows, seat_views
from check.gateway_rules import check_gateways
from check.grant_rules import check_grants
from check.note_rules import check_notes
from check.record import Record
from check.return_rules import check_returns
from check.storage_rules import check_backups, check_storage
from check.valve_rules import check_valves
from check.verdict import Verdict

# A plant that did nothing would break none of these.
MUST_BE_TRIED = ("late", "false_receipt", "window", "unnoticed", "slow_takeover", "watchdog", "unreplicated",
                 "history_not_whole", "history_lost", "history_status", "history_command", "one_result", "unfenced",
                 "history_span", "needless_doubt", "stalled", "wrong_cause")


def judge(plant: Path, folder: Path, clock_tolerance_ms: float = 1) -> Verdict:
    record, verdict = Record(plant, folder), Verdict()
    verdict.count(record.processes, "crashed")
    verdict.add("a process", (("crashed", name) for name in record.failed))
    views = seat_views(record)
    check_flows(record, views, verdict)
    check_returns(record, views, verdict)
    check_grants(record, views, verdict)
    check_gateways(record, verdict)
    check_revocation(record, verdict)
    check_limits(record, verdict)
    check_clocks(record, verdict)
    check_valves(record, verdict)
    check_storage(record, verdict, round(clock_tolerance_ms * 1000))
    check_backups(record, verdict)
    check_notes(record, verdict)
    check_changes(record, verdict)
    check_bridges(record, verdict)
    for rule in MUST_BE_TRIED:
        verdict.expect("untried", verdict.checked[rule] > 0, f"nothing put {rule} to the test")
    measure_delays(record, verdict)
    return verdict
