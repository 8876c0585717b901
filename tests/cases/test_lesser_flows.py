"""Flows that are refused, or of the lowest priority, leave the other flows' share as it was."""
import json
from concurrent.futures import ThreadPoolExecutor
from statistics import mean, median
from typing import Any

import lesser_flows
from known_issue import below
from lesser_flows import Plant, draw, own_share
from program import ProgramTest
from seed_search import JOBS, expect_on_some_seeds, play_all

# Any added frame draws a run anew, and one fade can cost a flow a tenth of its share. So runs are compared in sums.
CHANCE = 0.04


class LesserFlows(ProgramTest):
    def report(self, plant: Plant, seed: int, with_lesser: bool) -> dict[str, Any]:
        folder = plant.write(self.scratch / f"{seed}-{with_lesser}", with_lesser)
        report: dict[str, Any] = json.loads(
            self.punctual("sim", folder, folder / "scenarios/s.toml", f"--seed={seed}", "--json"))
        self.assertEqual(report["broken"], {}, f"seed {seed}")
        return report

    def share(self, plant: Plant, seed: int, with_lesser: bool) -> float:
        return own_share(self.report(plant, seed, with_lesser))

    def expect_all_carried(self, plant: Plant) -> None:
        with ThreadPoolExecutor(JOBS) as pool:
            reports = list(pool.map(lambda seed: self.report(plant, seed, True), range(1, 11)))
        shares = [report["promised_share"] for report in reports]
        # The lesser flows' trials are in the scored seconds.
        self.assertGreater(median(shares), 0.85, shares)

    def expect_no_cost(self, plants: list[Plant]) -> None:
        def cost(seed: int) -> float:
            return self.share(plants[seed - 1], seed, False) - self.share(plants[seed - 1], seed, True)

        with ThreadPoolExecutor(JOBS) as pool:
            costs = list(pool.map(cost, range(1, len(plants) + 1)))
        self.assertLess(mean(costs), CHANCE, [round(one, 2) for one in costs])

    def most_cost(self, plant: Plant, seed: int) -> float:
        """Plays the plant without its lesser flows only if they may have cost more than chance."""
        share = self.share(plant, seed, True)
        return (1 if 1 - share < CHANCE else self.share(plant, seed, False)) - share

    def test_refused_flows_on_drawn_plants(self) -> None:
        self.expect_no_cost([draw(seed, refused=True) for seed in range(1, 51)])

    def test_flows_of_priority_3_on_drawn_plants(self) -> None:
        self.expect_no_cost([draw(seed, refused=False) for seed in range(1, 51)])

    def test_ten_refused_valves(self) -> None:
        self.expect_no_cost([lesser_flows.REFUSED_VALVES] * 20)

    def test_a_refused_sensor_on_a_narrow_band(self) -> None:
        self.expect_no_cost([lesser_flows.REFUSED_SENSOR] * 20)

    def test_valves_that_have_lost_power(self) -> None:
        self.expect_no_cost([lesser_flows.DEAD_VALVES] * 40)

    def test_heavy_readings_of_the_next_priority_down(self) -> None:
        self.expect_no_cost([lesser_flows.HEAVY_READINGS] * 40)

    def test_heavy_valves_on_trial_at_the_same_priority(self) -> None:
        self.expect_no_cost([lesser_flows.HEAVY_VALVES_ON_TRIAL] * 20)

    def test_valves_of_a_lower_priority_are_admitted_where_there_is_room(self) -> None:
        self.expect_all_carried(lesser_flows.FAST_VALVES)

    def test_a_bulky_sensor_is_admitted_where_there_is_room(self) -> None:
        self.expect_all_carried(lesser_flows.BULKY_SENSOR)

    def test_many_sensors_on_trial_at_the_same_priority(self) -> None:
        costs = play_all(lambda seed: self.most_cost(lesser_flows.MANY_SENSORS_ON_TRIAL, seed), range(1, 61))
        self.assertEqual({seed: cost for seed, cost in enumerate(costs, 1) if cost >= CHANCE}, {})

    def test_known_issue_priority_3_outlasts_priority_2_on_one_path(self) -> None:
        def lead(seed: int) -> float:
            shares = self.report(lesser_flows.FULL_LINE, seed, True)["by_priority"]
            return float(shares["3"] - shares["2"])

        expect_on_some_seeds(lead, right=below(CHANCE), at_worst=below(0.9), seeds=20, most_wrong=14, search_to=200)

    def test_known_issue_priority_3_costs_a_promise_on_some_plants(self) -> None:
        expect_on_some_seeds(lambda seed: self.most_cost(draw(seed, refused=False), seed),
                             right=below(CHANCE), at_worst=below(0.5), seeds=50, most_wrong=6, search_to=400)
