"""The planned mesh under links, noise and devices that change after its survey."""
import csv
import sys

from case_test import CaseTest, share
from known_issue import above, at_least
from program import SOURCE, ProgramTest, event_text
from seed_gates import Gate, expect_on_most_seeds, expect_on_some_seeds


class ChangingLinks(CaseTest):
    def test_links_that_fail_while_a_plan_changes_are_used_again(self) -> None:
        expect_on_most_seeds(self.play("half-made-change", share), Gate(36, most_wrong=7, more_per_wrong=36),
                             right=at_least(0.99), at_worst=at_least(0.7), mean=at_least(0.998))

    def test_a_branch_that_comes_late_is_admitted(self) -> None:
        expect_on_most_seeds(self.play("late-branch", share), Gate(24, most_wrong=30, more_per_wrong=9),
                             right=at_least(0.99), at_worst=at_least(0.5), mean=at_least(0.998))

    def test_a_valve_that_keeps_freezing_breaks_no_promise(self) -> None:
        expect_on_most_seeds(self.play("clock-ppm-flicker", share), Gate(20), right=above(0))


class HalfAHallRestarts(ProgramTest):
    def test_known_issue_its_flows_are_back_within_ten_seconds(self) -> None:
        self.call(sys.executable, SOURCE / "tools/make_plant.py", "uneven", "hall", "hall", "--seed", "1")
        with open(self.scratch / "hall/devices.csv", newline="") as rows:
            half = [row["device"] for row in csv.DictReader(rows) if row["role"] != "gateway"][::2]
        restart = event_text({"type": "power_off", "at_s": 35, "for_s": 0.5, "devices": half})
        (self.scratch / "s.toml").write_text("duration_s = 53\nscore = [45, 50]\n" + restart)
        expect_on_some_seeds(lambda seed: share(self.simulate("hall", "s.toml", seed)), Gate(1, most_wrong=1),
                             right=at_least(0.95), at_worst=at_least(0.25), search_to=10)
