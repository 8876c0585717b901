"""Gateways that blink, come late, stay away or are cut off."""
from case_test import CASES, SEEDS, CaseTest
from known_issue import at_least
from seed_search import expect_on_some_seeds


class GatewaysThatComeAndGo(CaseTest):

    def test_blinks_cost_valves_under_a_hundredth(self) -> None:
        self.expect("root-blinks", share=0.99, valves=0.99)

    def test_a_late_gateway_brings_back_every_flow(self) -> None:
        self.expect("late-gateway", share=0.995, valves=0.99)

    def test_gateways_and_first_relays_may_restart_in_turn(self) -> None:
        self.expect("time-source-loop", share=0.99, valves=0.99)

    def test_known_issue_restarts_in_turn_cost_under_a_hundredth(self) -> None:
        """About one seed in 100 shows it. At worst, one of the two valves spends its budget and stays marked."""
        def share_of_all_or_valves(seed: int) -> float:
            report = self.report(CASES / "time-source-loop", seed)
            return float(min(report["promised_share"], report["by_priority"]["0"]))

        expect_on_some_seeds(share_of_all_or_valves, right=at_least(0.99), at_worst=at_least(0.49),
                             seeds=len(SEEDS), most_wrong=1, search_to=800)

    def test_devices_leave_gateways_that_are_cut_off(self) -> None:
        self.expect("two-islands-merge", share=0.99, valves=0.99)

    def test_known_issue_every_flow_returns_with_gateways_that_were_long_off(self) -> None:
        """A gas detector that sends between the outage and its mark has spent half its budget, on any mesh."""
        expect_on_some_seeds(lambda seed: float(self.report(CASES / "long-absent-root", seed)["promised_share"]),
                             right=at_least(0.999), at_worst=at_least(0.98),
                             seeds=len(SEEDS), most_wrong=14, search_to=100)
