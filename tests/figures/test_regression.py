"""The short form of the figures: a third of Marrowind, with an alarm of 15 s.

A run repeats to the byte, but any change to the protocol draws it afresh, so each limit leaves room for chance.
"""
import os
import tempfile
import unittest
from pathlib import Path

from figures.first_version import KeptFigures
from figures.jobs import PUNCTUAL, Job, Summary
from figures.lab import Lab
from figures.study import Study
from plantgen import scenarios
from plantgen.files import read_plant
from seed_gates import FIRST_SEED

# Promised messages a second of the better of `mta` and `etx`, from bb34710's program on these same inputs.
BASELINE_WITH_TWO_RADIOS = 201
BASELINE_IN_THE_OVERLOAD = 4212


class RegressionTest(unittest.TestCase):
    alarm: Summary
    overload: Summary
    flood: Summary  # The overload, with each sensor two and a half times as fast.
    herd: Summary
    two_radios: Summary

    @classmethod
    def setUpClass(cls) -> None:
        folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        lab = Lab(Path(os.environ["PUNCTUAL"]), folder / "cache", KeptFigures(folder / "none.json"), cores=2)
        study = Study(lab, folder, folder, [])
        plant = study.make_plant("site", "third", "--devices=860", "--gateways=2", "--seed=5")
        sensors = scenarios.bursting(read_plant(plant))
        half, everyone = (study.make_scenario(plant, name, scenarios.scenario(
            name, scenarios.alarms(flows, 35, 15), until_s=50, from_s=35, tail_s=3))
            for name, flows in (("half", sensors[::2]), ("everyone", sensors)))
        faster = study.make_plant("faster", "faster", plant, "--min-period-ms=20")
        flood = study.make_scenario(faster, "flood", scenarios.scenario(
            "flood", scenarios.alarms(sensors, 35, 15, period_ms=20), until_s=50, from_s=35, tail_s=3))
        herd = study.make_plant("herd", "herd", "--period-ms=2000")
        cold_start = study.make_scenario(herd, "start", scenarios.scenario("A cold start.", [], 60, 40, tail_s=3))
        jobs = [Job(PUNCTUAL, plant, half, FIRST_SEED), Job(PUNCTUAL, plant, everyone, FIRST_SEED),
                Job(PUNCTUAL, faster, flood, FIRST_SEED), Job(PUNCTUAL, herd, cold_start, FIRST_SEED),
                Job(PUNCTUAL, plant, half, FIRST_SEED, arguments=("--set=radio.gateway_radios=2",))]
        lab.run(jobs)
        assert not lab.failures, lab.failures
        cls.alarm, cls.overload, cls.flood, cls.herd, cls.two_radios = (run.summary for run in lab.runs(jobs))

    def test_no_promise_breaks(self) -> None:
        self.assertEqual([run["broken"] for run in (self.alarm, self.overload, self.flood)], [{}] * 3)

    def test_the_alarm_is_held(self) -> None:
        self.assertGreater(self.alarm["promised_share"], 0.93)
        self.assertGreater(self.alarm["by_priority"]["0"], 0.93)
        self.assertGreater(min(self.alarm["held_by_priority"].values()), 0.8)

    def test_overload_is_a_plateau_and_valves_come_first(self) -> None:
        self.assertGreater(self.overload["offered_per_s"], 1.7 * self.alarm["offered_per_s"])
        self.assertLess(BASELINE_IN_THE_OVERLOAD, 0.95 * self.overload["offered_per_s"], "the inputs have changed")
        self.assertGreater(self.overload["promised_per_s"], 0.75 * self.alarm["promised_per_s"])
        self.assertGreater(self.overload["by_priority"]["0"], self.overload["by_priority"]["2"])
        self.assertLess(self.flood["promised_share"], 0.95, "this is no longer an overload")
        self.assertGreater(self.flood["promised_per_s"], self.overload["promised_per_s"])
        self.assertGreater(self.flood["by_priority"]["0"], max(0.93, self.flood["by_priority"]["2"]))

    def test_with_two_radios_it_carries_twice_as_much_as_the_baselines(self) -> None:
        self.assertEqual(self.two_radios["broken"], {})
        self.assertGreater(self.two_radios["promised_per_s"], 2 * BASELINE_WITH_TWO_RADIOS)

    def test_in_the_overload_it_carries_more_than_the_baselines(self) -> None:
        self.assertGreater(self.overload["promised_per_s"], BASELINE_IN_THE_OVERLOAD)

    def test_three_hundred_sensors_in_earshot_of_each_other_settle(self) -> None:
        self.assertEqual(self.herd["broken"], {})
        self.assertGreater(self.herd["promised_share"], 0.95)

    def test_bounds_are_right_and_tight(self) -> None:
        self.assertGreater(self.alarm["bounds"]["messages_covered"], 0.95)
        self.assertLess(self.alarm["bounds"]["median_ratio"], 1.5)

    def test_overhead_stays_low(self) -> None:
        self.assertLess(self.alarm["control_airtime_share"], 0.11)
