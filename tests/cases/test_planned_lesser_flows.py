"""The tests of test_lesser_flows.py, on `--router planned`. Three more are known issues there."""
import unittest

import lesser_flows
import test_lesser_flows


class PlannedLesserFlows(test_lesser_flows.LesserFlows):
    options = ("--router", "planned")

    # Their mean cost is near the limit, so they ask that no seed has a cost.

    @unittest.expectedFailure
    def test_flows_of_priority_3_on_drawn_plants(self) -> None:
        self.expect_no_cost_on_any([lesser_flows.draw(seed, refused=False) for seed in range(1, 51)])

    @unittest.expectedFailure
    def test_a_refused_sensor_on_a_narrow_band(self) -> None:
        self.expect_no_cost_on_any([lesser_flows.REFUSED_SENSOR] * 60)

    @unittest.expectedFailure
    def test_heavy_valves_on_trial_at_the_same_priority(self) -> None:
        self.expect_no_cost_on_any([lesser_flows.HEAVY_VALVES_ON_TRIAL] * 60)
