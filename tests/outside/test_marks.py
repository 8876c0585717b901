"""What excuses a controller's marks and decisions, and what does not, on the record that test_drawn.py describes."""
import json

from check.judge import judge
from check.record import micros
from doctoring import STANDBY, Doctoring
from program import SOURCE

# The first one's sensor is off from 55.96 s to 59.49 s. No fault touches the second's.
KILLED, SPARED = "PT-7.PV", "PT-3.PV"
SEAT = "second-controller"


class MarksTest(Doctoring):
    plant = SOURCE / "tests" / "outside" / "small"
    archive = plant / "record.tar.xz"

    def breaches(self, rule: str, flow: str, *statuses: tuple[float, str, str]) -> list[str]:
        """Makes those the flow's only statuses: each is a time in seconds, a state and a cause."""
        self.doctor(STANDBY, "status", flow, lambda lines: [
            ["status", str(micros(at_s)), flow, state, cause, "a reason", "0"] for at_s, state, cause in statuses])
        return [found for found in judge(self.plant, self.record).broken.get(rule, []) if f"{flow} at {SEAT}" in found]

    def after_restating(self, rule: str, *marks: tuple[float, str, str]) -> list[str]:
        """The flow is admitted, and is said to be so once more just after its sensor has lost power."""
        return self.breaches(rule, KILLED, (52, "admitted", "none"), (56, "admitted", "none"), *marks)

    def pause(self, start_s: float, end_s: float, seat: str = SEAT) -> None:
        run = json.loads((self.original / "run.json").read_text())
        run["plan"]["faults"].append({"type": "pause", "at_s": start_s, "for_s": end_s - start_s, "devices": [seat]})
        (self.record / "run.json").write_text(json.dumps(run))

    def undecided_until(self, at_s: float) -> list[str]:
        """The decision is due at 60 s."""
        return self.breaches("undecided", SPARED, (at_s, "admitted", "none"))

    def test_a_first_cause_stands_for_two_seconds_from_the_mark(self) -> None:
        self.assertFalse(self.after_restating(
            "wrong_cause", (57, "degraded", "weak_link"), (59.25, "degraded", "device_silent")))

    def test_a_first_cause_that_stands_any_longer(self) -> None:
        self.assertTrue(self.after_restating(
            "wrong_cause", (57, "degraded", "weak_link"), (59.250001, "degraded", "device_silent")))

    def test_restating_a_wrong_cause_gains_no_time(self) -> None:
        self.assertTrue(self.after_restating(
            "wrong_cause", (57, "degraded", "weak_link"), (59, "degraded", "weak_link")))

    def test_a_refusal_with_a_wrong_cause(self) -> None:
        self.assertTrue(self.after_restating("wrong_cause", (57, "refused", "weak_link")))

    def test_an_outage_that_gets_no_mark_but_a_restated_admission(self) -> None:
        self.assertTrue(self.after_restating("unnoticed"))

    def test_a_paused_controller_may_decide_as_it_wakes(self) -> None:
        self.pause(58, 62)
        self.assertFalse(self.undecided_until(62.25))

    def test_one_that_decides_any_later(self) -> None:
        self.pause(58, 62)
        self.assertTrue(self.undecided_until(62.250001))

    def test_a_pause_before_or_after_the_decision_is_due_is_no_excuse(self) -> None:
        for span in (55, 59.75), (60.000001, 64):
            self.pause(*span)
            self.assertTrue(self.undecided_until(60.000001), span)

    def test_the_other_controllers_pause_is_no_excuse(self) -> None:
        self.pause(58, 62, "first-controller")
        self.assertTrue(self.undecided_until(62))
