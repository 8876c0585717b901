"""Small plants that each once broke a promise, or lost one needlessly. Every run must keep every promise."""
import json
import shutil
from pathlib import Path
from statistics import mean

from case_test import CASES, CaseTest
from known_issue import at_least
from seed_search import expect_on_some_seeds


class Cases(CaseTest):
    def test_a_refused_flow_does_not_starve_a_valve(self) -> None:
        self.expect("refused-flow-starves-valve", valves=0.99)

    def test_refused_commands_do_not_starve_a_valve(self) -> None:
        self.expect("refused-commands-starve-valve", valves=0.99)

    def test_a_valve_pushes_lower_priorities_off_its_air(self) -> None:
        self.expect("priority-inversion", share=0.1, valves=0.99)

    def test_a_path_that_never_meets_q_is_not_readmitted_for_ever(self) -> None:
        self.expect("bad-path-readmitted")

    def test_flows_return_when_a_late_gateway_gives_them_a_path(self) -> None:
        self.expect("late-gateway", share=0.995)

    def test_a_class_keeps_q_when_an_outage_meets_an_alarm(self) -> None:
        self.expect("class-excused")

    def test_a_long_deadline_neither_hides_misses_nor_holds_readings_back(self) -> None:
        self.expect("long-deadline-tail", median_under_ms=1000)

    def test_a_mark_lasts_2_s_on_any_clock(self) -> None:
        for ppm in (0, 100, 250, 500, 1000):
            with self.subTest(clock_ppm=ppm):
                plant = Path(shutil.copytree(CASES / "clock-ppm-flicker", self.scratch / str(ppm)))
                settings = plant / "plant.toml"
                settings.write_text(settings.read_text().replace("clock_ppm = 250", f"clock_ppm = {ppm}"))
                self.expect(plant)

    def test_devices_leave_the_channels_that_wifi_takes(self) -> None:
        self.expect("wifi-after-start", share=0.99, valves=0.99)

    def test_short_power_dips_cost_no_more_than_they_lost(self) -> None:
        self.expect("two-power-dips", share=0.99)

    def test_a_trace_that_reports_each_link_from_one_end(self) -> None:
        self.expect("one-way-trace", share=0.99)

    def test_hosts_may_be_late(self) -> None:
        self.expect("late-host", share=0.99)

    def test_hidden_crowds_hold_every_flow(self) -> None:
        for report in self.reports(CASES / "colliding-cells"):
            self.assertGreaterEqual(report["promised_share"], 0.99)
            self.assertEqual(set(report["held_by_priority"].values()), {1})

    def test_a_plan_sees_a_late_fault_as_the_simulator_does(self) -> None:
        plant = CASES / "plan-ignores-late-fault"
        plan = json.loads(self.punctual("plan", plant, plant / "scenarios/s.toml", "--json"))
        self.assertEqual(plan["scenario"]["loops_held"], self.report(plant, 1)["loops_held"])

    def test_an_overload_of_priority_0_alone_keeps_its_promises_and_half_on_average(self) -> None:
        reports = [self.report(CASES / "priority0-overload", seed) for seed in range(1, 9)]
        self.assertEqual([report["broken"] for report in reports], [{}] * len(reports))
        shares = [report["promised_share"] for report in reports]
        self.assertGreaterEqual(mean(shares), 0.5, shares)
        self.assertGreaterEqual(min(shares), 0.45, shares)

    def test_known_issue_an_overload_of_priority_0_alone_keeps_half(self) -> None:
        expect_on_some_seeds(lambda seed: float(self.report(CASES / "priority0-overload", seed)["promised_share"]),
                             right=at_least(0.5), at_worst=at_least(0.4), seeds=20, most_wrong=12, search_to=40)
