"""Gateways that blink, come late, stay away or are cut off, on `--router planned`."""
import json
import unittest
from pathlib import Path

from program import ProgramTest

CASES = Path(__file__).resolve().parent


class GatewaysThatComeAndGo(ProgramTest):
    def expect(self, case: str, share: float, valves: float, seed: int = 1) -> None:
        plant = CASES / case
        options = ["--router=planned", f"--seed={seed}", "--json"]
        report = json.loads(self.punctual("sim", plant, plant / "scenarios/s.toml", *options))
        self.assertEqual(report["broken"], {})
        self.assertGreaterEqual(report["promised_share"], share)
        self.assertGreaterEqual(report["by_priority"]["0"], valves)

    @unittest.expectedFailure
    def test_known_issue_blinks_cost_valves_under_a_hundredth(self) -> None:
        for seed in range(1, 21):
            self.expect("root-blinks", 0.99, 0.99, seed)

    @unittest.expectedFailure
    def test_known_issue_a_late_gateway_brings_back_every_flow(self) -> None:
        for seed in range(1, 21):
            self.expect("late-gateway", 0.995, 0.99, seed)

    @unittest.expectedFailure
    def test_known_issue_gateways_and_first_relays_may_restart_in_turn(self) -> None:
        for seed in range(1, 21):
            self.expect("time-source-loop", 0.99, 0.99, seed)

    @unittest.expectedFailure
    def test_known_issue_every_flow_returns_with_gateways_that_were_long_off(self) -> None:
        for seed in range(1, 21):
            self.expect("long-absent-root", 0.999, 0, seed)

    def test_devices_leave_gateways_that_are_cut_off(self) -> None:
        self.expect("two-islands-merge", 0.99, 0.99)
