"""journal/check-after-last-fixes.md has this open bug."""
import json
import unittest
from pathlib import Path

from program import ProgramTest

PLANT = Path(__file__).resolve().parent / "root-blinks"


class BlinkingGateways(ProgramTest):
    def setUp(self) -> None:
        super().setUp()
        self.valve_shares = []
        for seed in range(1, 4):
            report = json.loads(self.punctual("sim", PLANT, PLANT / "scenarios/s.toml", f"--seed={seed}", "--json"))
            self.assertEqual(report["broken"], {})
            self.valve_shares.append(report["by_priority"]["0"])

    @unittest.expectedFailure
    def test_known_issue_valves_keep_their_share(self) -> None:
        self.assertGreaterEqual(min(self.valve_shares), 0.99)
