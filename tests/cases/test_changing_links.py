"""The planned mesh under links, noise and devices that change after its survey."""
import csv
import json
import statistics
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, ClassVar

from known_issue import at_least, expect_known_issue
from program import SOURCE, ProgramTest

CASES = Path(__file__).resolve().parent
JOBS = 5  # CMakeLists.txt tells ctest so.


class ChangingLinks(ProgramTest):
    played: ClassVar[dict[str, list[dict[str, Any]]]] = {}

    def reports(self, case: str, seeds: int = 20) -> list[dict[str, Any]]:
        """A run that breaks a promise fails the test."""
        def play(seed: int) -> dict[str, Any]:
            report: dict[str, Any] = json.loads(self.punctual(
                "sim", CASES / case, CASES / case / "scenarios/s.toml", f"--seed={seed}", "--json"))
            self.assertEqual(report["broken"], {})
            return report

        if case not in self.played:
            with ThreadPoolExecutor(JOBS) as pool:
                self.played[case] = list(pool.map(play, range(1, seeds + 1)))
        return self.played[case]

    def shares(self, case: str) -> list[float]:
        return [report["promised_share"] for report in self.reports(case)]

    def test_links_that_fail_while_a_plan_changes_are_used_again(self) -> None:
        self.assertGreaterEqual(statistics.quantiles(self.shares("half-made-change"))[0], 0.99)

    def test_a_branch_that_comes_late_is_admitted(self) -> None:
        self.assertGreaterEqual(statistics.median(self.shares("late-branch")), 0.99)

    def test_the_plan_leaves_the_channels_that_wifi_takes(self) -> None:
        reports = self.reports("wifi-after-start", seeds=JOBS)
        self.assertGreaterEqual(statistics.median(report["promised_share"] for report in reports), 0.99)
        self.assertGreaterEqual(statistics.median(report["by_priority"]["0"] for report in reports), 0.99)

    def test_a_trace_that_reports_each_link_from_one_end(self) -> None:
        self.assertGreaterEqual(min(self.shares("one-way-trace")), 0.99)

    def test_a_valve_that_keeps_freezing_breaks_no_promise(self) -> None:
        self.assertGreater(min(self.shares("clock-ppm-flicker")), 0)

    def test_every_seed_recovers_in_time(self) -> None:
        self.assertGreaterEqual(min(self.shares("half-made-change") + self.shares("late-branch")), 0.99)


class HalfAHallRestarts(ProgramTest):
    """`setUp` plays it, and is an error if a promise breaks."""

    def setUp(self) -> None:
        super().setUp()
        self.call(sys.executable, SOURCE / "tools/make_plant.py", "uneven", "hall", "hall", "--seed", "1")
        with open(self.scratch / "hall/devices.csv", newline="") as rows:
            half = [row["device"] for row in csv.DictReader(rows) if row["role"] != "gateway"][::2]
        scenario = self.scratch / "s.toml"
        scenario.write_text('duration_s = 53\nscore = [45, 50]\n'
                            f'[[event]]\ntype = "power_off"\nat_s = 35\nfor_s = 0.5\ndevices = {json.dumps(half)}\n')
        self.result = json.loads(self.punctual("sim", self.scratch / "hall", scenario, "--json"))
        self.assertEqual(self.result["broken"], {})

    def test_known_issue_its_flows_are_back_within_ten_seconds(self) -> None:
        expect_known_issue(self.result["promised_share"], right=at_least(0.95), at_worst=at_least(0.25))
