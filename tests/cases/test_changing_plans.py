"""Gateways that blink, come late, stay away or are cut off."""
from case_test import CaseTest, lesser_share, share, valves_share
from known_issue import at_least
from seed_gates import Gate, expect_on_most_seeds, expect_on_some_seeds

RESTARTS_IN_TURN = Gate(31, most_wrong=16, more_per_wrong=13)


class GatewaysThatComeAndGo(CaseTest):

    def test_blinks_cost_valves_under_a_hundredth(self) -> None:
        expect_on_most_seeds(self.play("root-blinks", lesser_share), Gate(33, most_wrong=20, more_per_wrong=18),
                             right=at_least(0.99), at_worst=at_least(0.97), mean=at_least(0.9917))

    def test_a_late_gateway_brings_back_every_flow(self) -> None:
        expect_on_most_seeds(self.play("late-gateway", share), Gate(20), right=at_least(0.995))
        expect_on_most_seeds(self.play("late-gateway", valves_share), Gate(20), right=at_least(0.99))

    def test_gateways_and_first_relays_may_restart_in_turn(self) -> None:
        expect_on_most_seeds(self.play("time-source-loop", lesser_share), RESTARTS_IN_TURN,
                             right=at_least(0.99), at_worst=at_least(0.49), mean=at_least(0.999))

    def test_known_issue_restarts_in_turn_cost_under_a_hundredth(self) -> None:
        """About one seed in 40 shows it. At worst, one of the two valves spends its budget and stays marked."""
        expect_on_some_seeds(self.play("time-source-loop", lesser_share), RESTARTS_IN_TURN,
                             right=at_least(0.99), at_worst=at_least(0.49), search_to=800)

    def test_devices_leave_gateways_that_are_cut_off(self) -> None:
        expect_on_most_seeds(self.play("two-islands-merge", lesser_share), Gate(20), right=at_least(0.99))

    def test_known_issue_every_flow_returns_with_gateways_that_were_long_off(self) -> None:
        """A gas detector that sends between the outage and its mark has spent half its budget, on any mesh."""
        expect_on_some_seeds(self.play("long-absent-root", share), Gate(30, most_wrong=22),
                             right=at_least(0.999), at_worst=at_least(0.98), search_to=100)
