"""Whole plants, from a cold start."""
import json
import sys
from pathlib import Path
from typing import Any

from known_issue import at_least, expect_known_issue
from program import SOURCE, ProgramTest


class PlannedMesh(ProgramTest):
    def report(self, plant: Path, scenario: Path, *options: str) -> dict[str, Any]:
        report: dict[str, Any] = json.loads(
            self.punctual("sim", plant, scenario, "--json", *options))
        return report


class Pilot(PlannedMesh):
    def test_it_carries_the_alarm(self) -> None:
        report = self.report(SOURCE / "plants/pilot", SOURCE / "plants/pilot/scenarios/alarm.toml")
        self.assertEqual(report["broken"], {})
        self.assertGreaterEqual(report["promised_share"], 0.99)
        self.assertGreaterEqual(report["by_priority"]["0"], 0.99)

    def test_known_issue_it_carries_the_alarm_on_one_channel(self) -> None:
        pilot = SOURCE / "plants/pilot"
        report = self.report(pilot, pilot / "scenarios/alarm.toml", "--set", "radio.channels=[15]")
        self.assertEqual(report["broken"], {})
        expect_known_issue(report["promised_share"], right=at_least(0.99), at_worst=at_least(0.7))


class QuietHallThatLosesAGateway(PlannedMesh):
    """`setUp` plays it, and is an error if a promise breaks. The other two gateways could carry it all."""

    def setUp(self) -> None:
        super().setUp()
        self.call(sys.executable, SOURCE / "tools/make_plant.py", "uneven", "hall", "hall", "--seed", "4")
        scenario = self.scratch / "s.toml"
        scenario.write_text('duration_s = 78\nscore = [65, 75]\n'
                            '[[event]]\ntype = "power_off"\nat_s = 30\ndevices = ["GW-2"]\n')
        self.result = self.report(self.scratch / "hall", scenario)
        self.assertEqual(self.result["broken"], {})

    def test_its_second_plan_reaches_its_devices(self) -> None:
        self.assertGreaterEqual(self.result["promised_share"], 0.9)
