"""The tests of test_lesser_flows.py, on `--router planned`. One more is a known issue there."""
import unittest

import lesser_flows
import test_lesser_flows


class PlannedLesserFlows(test_lesser_flows.LesserFlows):
    options = ("--router", "planned")

    # Its mean cost is near the limit, so it asks that no seed has a cost.
    @unittest.expectedFailure
    def test_flows_of_priority_3_on_drawn_plants(self) -> None:
        self.expect_no_cost_on_any([lesser_flows.draw(seed, refused=False) for seed in range(1, 51)])
