"""Gateways of the pilot that freeze, restart or lose their wire must leave the planned mesh as they found it."""
from case_test import CASES, CaseTest, on_time_share, valves_share
from known_issue import at_least
from program import SOURCE, event_text
from seed_gates import Gate, expect_on_most_seeds

PILOT = SOURCE / "plants/pilot"


def event(kind: str, at_s: float, for_s: float, **settings: object) -> str:
    return event_text({"type": kind, "at_s": at_s, "for_s": for_s, **settings})


class GatewayFaults(CaseTest):
    def expect_whole_again(self, *events: str) -> None:
        """The faults are over by 21 s."""
        scenario = self.scratch / "s.toml"
        scenario.write_text("duration_s = 37\nscore = [24, 34]\n" + "".join(events))
        expect_on_most_seeds(lambda seed: on_time_share(self.simulate(PILOT, scenario, seed)), Gate(3),
                             right=at_least(0.99))

    def test_one_that_wakes_does_not_take_its_peers_for_dead(self) -> None:
        self.expect_whole_again(event("pause", 15, 6, devices=["GW-2"]))

    def test_one_that_was_alone_imposes_no_plan(self) -> None:
        self.expect_whole_again(event("partition", 15, 6, sides=[["GW-1", "controller"], ["GW-2", "GW-3"]]))

    def test_two_that_each_took_the_other_for_dead_agree_again(self) -> None:
        self.expect_whole_again(event("partition", 15, 3, sides=[["GW-1"], ["GW-2"]]))

    def test_one_freezes_just_after_another_has_blinked(self) -> None:
        self.expect_whole_again(event("power_off", 15, 0.35, devices=["GW-2"]), event("pause", 16, 5, devices=["GW-3"]))


class FlappingGateway(CaseTest):
    """One gateway of three is out for 3 s in every 10, 24 times. The other two can carry the plant."""

    def expect_valves(self, least: float, kind: str, **settings: object) -> None:
        scenario = self.scratch / "s.toml"
        flaps = "".join(event(kind, at_s, 3, **settings) for at_s in range(60, 300, 10))
        scenario.write_text("duration_s = 400\nscore = [60, 390]\n" + flaps)
        expect_on_most_seeds(lambda seed: valves_share(self.simulate(CASES / "flapping-gateway", scenario, seed)),
                             Gate(6), right=at_least(least))

    def test_its_cable(self) -> None:
        self.expect_valves(0.99, "partition", sides=[["GW-1"], ["GW-2", "GW-3", "controller"]])

    def test_its_power(self) -> None:
        self.expect_valves(0.99, "power_off", devices=["GW-1"])

    def test_its_antenna(self) -> None:
        self.expect_valves(0.9, "obstruct", devices=["GW-1"], loss_db=80)
