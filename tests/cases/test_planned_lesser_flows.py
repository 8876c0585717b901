"""The tests of test_lesser_flows.py, on `--router planned`."""
import test_lesser_flows


class PlannedLesserFlows(test_lesser_flows.LesserFlows):
    options = ("--router", "planned")
