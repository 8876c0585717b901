"""Three hundred sensors that see the same few relays, and all begin to send twice as fast."""
import functools
import os
import tempfile
import unittest
from pathlib import Path

from cores import reserves_cores
from figures.first_version import KeptFigures
from figures.jobs import PUNCTUAL, Job
from figures.lab import Lab
from figures.study import Study
from known_issue import above, expect_known_issue
from plantgen import scenarios
from plantgen.files import read_plant
from seed_gates import Gate, expect_on_most_seeds, first_seeds, play_all


class HerdingTest(unittest.TestCase):
    @reserves_cores(4)
    def test_known_issue_busy_relays_collapse_when_their_load_doubles(self) -> None:
        """Four seeds in ten show it, and one in eight is under the floor (journal/herding-gate.md)."""
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        lab = Lab(Path(os.environ["PUNCTUAL"]), folder / "cache", KeptFigures(folder / "none.json"), cores=1)
        study = Study(lab, folder, folder, [])
        plant = study.make_plant("herd", "herd", "--period-ms=1000")
        alarm = study.make_scenario(plant, "doubled", scenarios.scenario(
            "The load doubles.", scenarios.alarms(read_plant(plant).flows, 60, 60, 500), until_s=120, tail_s=3))

        @functools.cache
        def share(seed: int) -> float:
            jobs = [Job(PUNCTUAL, plant, alarm, seed)]
            lab.run(jobs)
            self.assertEqual(lab.failures, {})
            summary = lab.runs(jobs)[0].summary
            self.assertEqual(summary["broken"], {}, f"seed {seed}")
            return float(summary["promised_share"])

        right, floor = above(0.99), above(0.2)
        shares = play_all(share, first_seeds(20)).values()
        mildest_loss = max((each for each in shares if not right(each)), default=min(shares))
        expect_known_issue(mildest_loss, right=right, at_worst=floor)
        expect_on_most_seeds(share, Gate(20, most_wrong=9, more_per_wrong=2), right=floor, at_worst=lambda _: True,
                             mean=above(0.66))
