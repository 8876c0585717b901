"""Flows that are refused, or of the lowest priority, leave the other flows' share as it was."""
from collections.abc import Callable
from statistics import mean, median
from typing import Any

import lesser_flows
from known_issue import below
from lesser_flows import Plant, draw, own_share
from program import ProgramTest
from seed_gates import Gate, expect_on_most_seeds, expect_on_some_seeds, first_seeds, play_all

# Any added frame draws a run anew, and one fade can cost a flow a tenth of its share. So runs are compared in sums.
CHANCE = 0.04


class LesserFlows(ProgramTest):
    def report(self, plant: Plant, seed: int, with_lesser: bool) -> dict[str, Any]:
        folder = plant.write(self.scratch / f"{seed}-{with_lesser}", with_lesser)
        return self.simulate(folder, folder / "scenarios/s.toml", seed)

    def share(self, plant: Plant, seed: int, with_lesser: bool) -> float:
        return own_share(self.report(plant, seed, with_lesser))

    def expect_all_carried(self, plant: Plant) -> None:
        shares = play_all(lambda seed: float(self.report(plant, seed, True)["promised_share"]), first_seeds(10))
        # The lesser flows' trials are in the scored seconds.
        self.assertGreater(median(shares.values()), 0.85, shares)

    def expect_no_cost(self, plant: Callable[[int], Plant], seeds: int) -> None:
        costs = play_all(lambda seed: self.share(plant(seed), seed, False) - self.share(plant(seed), seed, True),
                         first_seeds(seeds))
        self.assertLess(mean(costs.values()), CHANCE, costs)

    def most_cost(self, plant: Plant, seed: int) -> float:
        """Plays the plant without its lesser flows only if they may have cost more than chance."""
        share = self.share(plant, seed, True)
        return (1 if 1 - share < CHANCE else self.share(plant, seed, False)) - share

    def test_refused_flows_on_drawn_plants(self) -> None:
        self.expect_no_cost(lambda seed: draw(seed, refused=True), 50)

    def test_flows_of_priority_3_on_drawn_plants(self) -> None:
        self.expect_no_cost(lambda seed: draw(seed, refused=False), 50)

    def test_ten_refused_valves(self) -> None:
        self.expect_no_cost(lambda _: lesser_flows.REFUSED_VALVES, 20)

    def test_a_refused_sensor_on_a_narrow_band(self) -> None:
        self.expect_no_cost(lambda _: lesser_flows.REFUSED_SENSOR, 20)

    def test_valves_that_have_lost_power(self) -> None:
        self.expect_no_cost(lambda _: lesser_flows.DEAD_VALVES, 40)

    def test_heavy_readings_of_the_next_priority_down(self) -> None:
        self.expect_no_cost(lambda _: lesser_flows.HEAVY_READINGS, 40)

    def test_heavy_valves_on_trial_at_the_same_priority(self) -> None:
        self.expect_no_cost(lambda _: lesser_flows.HEAVY_VALVES_ON_TRIAL, 20)

    def test_valves_of_a_lower_priority_are_admitted_where_there_is_room(self) -> None:
        self.expect_all_carried(lesser_flows.FAST_VALVES)

    def test_a_bulky_sensor_is_admitted_where_there_is_room(self) -> None:
        self.expect_all_carried(lesser_flows.BULKY_SENSOR)

    def test_many_sensors_on_trial_at_the_same_priority(self) -> None:
        expect_on_most_seeds(lambda seed: self.most_cost(lesser_flows.MANY_SENSORS_ON_TRIAL, seed), Gate(60),
                             right=below(CHANCE))

    def test_known_issue_priority_3_outlasts_priority_2_on_one_path(self) -> None:
        def lead(seed: int) -> float:
            shares = self.report(lesser_flows.FULL_LINE, seed, True)["by_priority"]
            return float(shares["3"] - shares["2"])

        expect_on_some_seeds(lead, Gate(20, most_wrong=14), right=below(CHANCE), at_worst=below(0.9), search_to=200)

    def cost_of_priority_3(self, seed: int) -> float:
        return self.most_cost(draw(seed, refused=False), seed)

    def test_known_issue_priority_3_costs_a_promise_on_some_plants(self) -> None:
        expect_on_some_seeds(self.cost_of_priority_3, Gate(53, most_wrong=37, more_per_wrong=5),
                             right=below(CHANCE), at_worst=below(0.9), search_to=400)

    def test_priority_3_seldom_costs_half(self) -> None:
        expect_on_most_seeds(self.cost_of_priority_3, Gate(59, most_wrong=10, more_per_wrong=30),
                             right=below(0.5), at_worst=below(0.9))
