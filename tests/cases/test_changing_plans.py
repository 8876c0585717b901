"""Gateways that blink, come late, stay away or are cut off, on `--router planned`."""
import json
from pathlib import Path

from program import ProgramTest

CASES = Path(__file__).resolve().parent


class GatewaysThatComeAndGo(ProgramTest):
    def expect(self, case: str, share: float, valves: float) -> None:
        plant = CASES / case
        report = json.loads(self.punctual("sim", plant, plant / "scenarios/s.toml", "--router", "planned", "--json"))
        self.assertEqual(report["broken"], {})
        self.assertGreaterEqual(report["promised_share"], share)
        self.assertGreaterEqual(report["by_priority"]["0"], valves)

    def test_blinks_cost_valves_only_the_commands_before_each_switch(self) -> None:
        self.expect("root-blinks", 0.98, 0.98)

    def test_a_late_gateway_gets_a_cell(self) -> None:
        self.expect("late-gateway", 0.995, 0.99)

    def test_devices_leave_gateways_that_are_cut_off(self) -> None:
        self.expect("two-islands-merge", 0.99, 0.99)
