"""Gateways that blink, come late, stay away or are cut off."""
import unittest

from case_test import CASES, SEEDS, CaseTest

SEED_THAT_LOSES_SHARE = 6


class GatewaysThatComeAndGo(CaseTest):

    def test_blinks_cost_valves_under_a_hundredth(self) -> None:
        self.expect("root-blinks", share=0.99, valves=0.99)

    def test_a_late_gateway_brings_back_every_flow(self) -> None:
        self.expect("late-gateway", share=0.995, valves=0.99)

    def test_gateways_and_first_relays_may_restart_in_turn(self) -> None:
        for seed, report in zip(SEEDS, self.reports(CASES / "time-source-loop"), strict=True):
            with self.subTest(seed=seed):
                self.assertEqual(report["broken"], {})
                if seed != SEED_THAT_LOSES_SHARE:
                    self.assertGreaterEqual(min(report["promised_share"], report["by_priority"]["0"]), 0.99)

    @unittest.expectedFailure
    def test_known_issue_restarts_in_turn_cost_under_a_hundredth(self) -> None:
        report = self.report(CASES / "time-source-loop", SEED_THAT_LOSES_SHARE)
        self.assertGreaterEqual(min(report["promised_share"], report["by_priority"]["0"]), 0.99)

    def test_devices_leave_gateways_that_are_cut_off(self) -> None:
        self.expect("two-islands-merge", share=0.99, valves=0.99)

    @unittest.expectedFailure
    def test_known_issue_every_flow_returns_with_gateways_that_were_long_off(self) -> None:
        """A gas detector that sends between the outage and its mark has spent half its budget, on any mesh."""
        for seed in range(1, 21):
            report = self.report(CASES / "long-absent-root", seed)
            self.assertEqual(report["broken"], {})
            self.assertGreaterEqual(report["promised_share"], 0.999)
