"""Three hundred sensors that see the same few relays, and all begin to send twice as fast."""
import os
import tempfile
import unittest
from pathlib import Path

from figures.first_version import KeptFigures
from figures.jobs import PUNCTUAL, Job
from figures.lab import Lab
from figures.study import Study
from known_issue import above, expect_known_issue
from plantgen import scenarios
from plantgen.files import read_plant
from seed_gates import first_seeds


class HerdingTest(unittest.TestCase):
    def test_known_issue_busy_relays_collapse_when_their_load_doubles(self) -> None:
        """About every second seed shows it, and the first that does ends the test."""
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        lab = Lab(Path(os.environ["PUNCTUAL"]), folder / "cache", KeptFigures(folder / "none.json"), cores=1)
        study = Study(lab, folder, folder, [])
        plant = study.make_plant("herd", "herd", "--period-ms=1000")
        alarm = study.make_scenario(plant, "doubled", scenarios.scenario(
            "The load doubles.", scenarios.alarms(read_plant(plant).flows, 60, 60, 500), until_s=120, tail_s=3))
        for seed in first_seeds(20):
            jobs = [Job(PUNCTUAL, plant, alarm, seed)]
            lab.run(jobs)
            self.assertEqual(lab.failures, {})
            summary = lab.runs(jobs)[0].summary
            self.assertEqual(summary["broken"], {}, f"seed {seed}")
            if summary["promised_share"] <= 0.99:
                break
        expect_known_issue(summary["promised_share"], right=above(0.99), at_worst=above(0.2))
