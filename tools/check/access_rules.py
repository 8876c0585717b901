"""A client gets nothing that its credential does not allow, nor once that has ended, as docs/security.md says."""
import audit

from check.gateway_rules import RECONNECT, absences
from check.plan import LIMITED, REVOKED
from check.record import Record, overlaps, span_of
from check.verdict import Verdict

# A gateway reads its list every second.
SPREADS_IN = 2 * audit.SECOND


def check_revocation(record: Record, verdict: Verdict) -> None:
    # A gateway that was away or cut off, or has lost its list, may let the client read until a peer has told it.
    untold = [(absence.end, absence.end + RECONNECT) for absence in absences(record)]
    untold += map(span_of, record.splits())
    for revoked, _ in record.outages(REVOKED, "revoke"):
        answers = [(name, answer) for name in record.flows for answer in record.answers(REVOKED, "probe", name)]
        verdict.expect("untried", any(answer.rows for _, answer in answers), "the revoked client never read anything")
        for name, answer in answers:
            if answer.asked > revoked + SPREADS_IN and not overlaps(untold, answer.asked, answer.given):
                verdict.expect("revoked", not answer.rows, f"{name}: {len(answer.rows)} rows at {answer.asked} us")
        verdict.expect("untried", verdict.checked["revoked"] > 0, "nothing put revoked to the test")


def check_limits(record: Record, verdict: Verdict) -> None:
    if not record.plan.limited_flows:
        return
    answers = [(name, answer) for name in record.flows for answer in record.answers(LIMITED, "probe", name)]
    verdict.expect("untried", any(answer.rows for _, answer in answers), "the limited client never read anything")
    for name, answer in answers:
        verdict.expect("beyond_rights", name in record.plan.limited_flows, f"{name} was shown at {answer.asked} us")
        if answer.asked > record.credential_end + audit.TELLING:
            verdict.expect("expired", not answer.rows, f"{name}: {len(answer.rows)} rows at {answer.asked} us")
    verdict.expect("untried", verdict.checked["expired"] > 0, "nothing put expired to the test")
