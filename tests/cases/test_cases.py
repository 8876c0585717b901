"""Small plants that each once broke a promise, or lost one needlessly. Every run must keep every promise."""
import json
import shutil
from pathlib import Path
from statistics import fmean

from case_test import CASES, CaseTest, lesser_share, share, valves_share
from known_issue import at_least, below
from seed_gates import Gate, expect_on_most_seeds, expect_on_some_seeds, first_seeds, play_all


class Cases(CaseTest):
    def test_a_refused_flow_does_not_starve_a_valve(self) -> None:
        expect_on_most_seeds(self.play("refused-flow-starves-valve", valves_share), Gate(20), right=at_least(0.99))

    def test_refused_commands_do_not_starve_a_valve(self) -> None:
        expect_on_most_seeds(self.play("refused-commands-starve-valve", valves_share), Gate(20), right=at_least(0.99))

    def test_a_valve_pushes_lower_priorities_off_its_air(self) -> None:
        expect_on_most_seeds(self.play("priority-inversion", valves_share), Gate(36, most_wrong=7, more_per_wrong=36),
                             right=at_least(0.99), at_worst=at_least(0.5), mean=at_least(0.998))
        expect_on_most_seeds(self.play("priority-inversion", share), Gate(20), right=at_least(0.1))

    def test_a_path_that_never_meets_q_is_not_readmitted_for_ever(self) -> None:
        self.expect_promises_kept("bad-path-readmitted")

    def test_a_class_keeps_q_when_an_outage_meets_an_alarm(self) -> None:
        self.expect_promises_kept("class-excused")

    def test_a_long_deadline_neither_hides_misses_nor_holds_readings_back(self) -> None:
        expect_on_most_seeds(self.play("long-deadline-tail", lambda report: float(report["delay_ms"]["p50"])),
                             Gate(20), right=below(1000))

    def test_a_mark_lasts_2_s_on_any_clock(self) -> None:
        for ppm in (0, 100, 250, 500, 1000):
            with self.subTest(clock_ppm=ppm):
                plant = Path(shutil.copytree(CASES / "clock-ppm-flicker", self.scratch / str(ppm)))
                settings = plant / "plant.toml"
                settings.write_text(settings.read_text().replace("clock_ppm = 250", f"clock_ppm = {ppm}"))
                self.expect_promises_kept(plant)

    def test_devices_leave_the_channels_that_wifi_takes(self) -> None:
        expect_on_most_seeds(self.play("wifi-after-start", lesser_share), Gate(20), right=at_least(0.99))

    def test_short_power_dips_cost_no_more_than_they_lost(self) -> None:
        expect_on_most_seeds(self.play("two-power-dips", share), Gate(20), right=at_least(0.99))

    def test_a_trace_that_reports_each_link_from_one_end(self) -> None:
        expect_on_most_seeds(self.play("one-way-trace", share), Gate(20), right=at_least(0.99))

    def test_hosts_may_be_late(self) -> None:
        expect_on_most_seeds(self.play("late-host", share), Gate(20), right=at_least(0.99))

    def test_hidden_crowds_hold_every_flow(self) -> None:
        expect_on_most_seeds(self.play("colliding-cells", share), Gate(20), right=at_least(0.99))
        expect_on_most_seeds(self.play("colliding-cells", lambda run: float(min(run["held_by_priority"].values()))),
                             Gate(20), right=at_least(1))

    def test_a_plan_sees_a_late_fault_as_the_simulator_does(self) -> None:
        plant = CASES / "plan-ignores-late-fault"
        plan = json.loads(self.punctual("plan", plant, plant / "scenarios/s.toml", "--json"))
        self.assertEqual(plan["scenario"]["loops_held"], self.report(plant, 1)["loops_held"])

    def test_an_overload_of_priority_0_alone_keeps_its_promises_and_half_on_average(self) -> None:
        play = self.play("priority0-overload", share)
        expect_on_most_seeds(play, Gate(21, most_wrong=11, more_per_wrong=5),
                             right=at_least(0.45), at_worst=at_least(0.4), mean=at_least(0.503))
        self.assertGreaterEqual(fmean(play_all(play, first_seeds(21)).values()), 0.5)

    def test_known_issue_an_overload_of_priority_0_alone_keeps_half(self) -> None:
        expect_on_some_seeds(self.play("priority0-overload", share), Gate(20, most_wrong=12),
                             right=at_least(0.5), at_worst=at_least(0.4), search_to=40)
