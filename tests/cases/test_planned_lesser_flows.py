"""The tests of test_lesser_flows.py, on `--router planned`."""
import lesser_flows
import test_lesser_flows


class PlannedLesserFlows(test_lesser_flows.LesserFlows):
    options = ("--router", "planned")

    def test_known_issue_many_sensors_on_trial_at_the_same_priority(self) -> None:
        """It is no issue here."""
        self.expect_no_cost([lesser_flows.MANY_SENSORS_ON_TRIAL] * 40)
