"""The cases about priority, overload and marks, on `--router planned`."""
from statistics import median

from case_test import CASES, CaseTest


class PlannedOverload(CaseTest):
    options = ("--router", "planned")

    def valves(self, case: str) -> list[float]:
        return [report["by_priority"]["0"] for report in self.reports(CASES / case)]

    def test_lesser_readings_leave_a_valve_its_promise(self) -> None:
        self.expect("refused-flow-starves-valve", valves=0.99)
        self.expect("priority-inversion", valves=0.99)

    def test_refused_commands_leave_a_valve_its_promise_on_the_median_seed(self) -> None:
        self.assertGreaterEqual(median(self.valves("refused-commands-starve-valve")), 0.99)

    def test_a_path_that_never_meets_q_is_not_readmitted_for_ever(self) -> None:
        self.expect("bad-path-readmitted")

    def test_a_class_keeps_q_when_an_outage_meets_an_alarm(self) -> None:
        self.expect("class-excused")

    def test_a_long_deadline_neither_hides_misses_nor_holds_readings_back(self) -> None:
        self.expect("long-deadline-tail", median_under_ms=1000)

    def test_short_power_dips_cost_no_more_than_they_lost(self) -> None:
        self.expect("two-power-dips", share=0.99)

    def test_hosts_may_be_late(self) -> None:
        self.expect("late-host", share=0.99)

    def test_hidden_crowds_hold_every_flow(self) -> None:
        for report in self.reports(CASES / "colliding-cells"):
            self.assertGreaterEqual(report["promised_share"], 0.99)
            self.assertEqual(set(report["held_by_priority"].values()), {1})

    def test_an_overload_of_priority_0_alone_keeps_half(self) -> None:
        self.assertGreaterEqual(self.report(CASES / "priority0-overload", 1)["promised_share"], 0.5)
