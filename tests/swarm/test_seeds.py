"""The swarm's trials. Any failure fails a test, except a flow that is not back in time, which is judged by its rate."""
import json
import os
import subprocess
import unittest
from pathlib import Path
from statistics import fmean
from typing import Any

import played
from known_issue import at_least, below, equal_to
from seed_gates import FIRST_SEED, Gate, expect_on_most_seeds, expect_on_some_seeds, play_all

LATE_RETURNS = {"not_readmitted", "stuck"}
# The last two are the first seeds that give devices outdated files.
USUAL_TRIALS = [*range(1, 41), 2000006, 2000009]
TRIALS_THAT_ONCE_FAILED = [547, 54115, 53041, 6657, 6135, 5990]
TRIALS_WITH_POOR_PATHS = [1000166, 52000, 1000033, 1000091, 1000311, 1000063, 1000179]


class Trials(unittest.TestCase):
    def report(self, trial: int, seed: int = 1) -> dict[str, Any]:
        """`trial` is the swarm's seed, which draws the plant and its faults. `seed` draws only the chance in a run."""
        program = Path(os.environ["PUNCTUAL"])
        arguments = ["swarm", f"--seed={trial}", f"--luck={seed - 1}"]

        def play() -> str:
            done = subprocess.run([program, *arguments, "--json"], capture_output=True, text=True)
            self.assertTrue(done.stdout, f"{arguments}: {done.stderr}")
            self.assertEqual(done.returncode, bool(json.loads(done.stdout)["failed"]), done.stderr)
            return done.stdout

        report: dict[str, Any] = json.loads(played.once(program, [*arguments], play))
        failures = report["failed"].get(str(trial), {})
        self.assertLessEqual(failures.keys(), LATE_RETURNS,
                             f"{failures}: replay with punctual {' '.join(arguments)}")
        return report

    def late(self, trial: int, seed: int = 1) -> bool:
        return bool(self.report(trial, seed)["failed"])

    def test_known_issue_every_flow_is_back_within_a_minute(self) -> None:
        """One trial in 20 leaves a flow out."""
        expect_on_some_seeds(self.late, Gate(66, most_wrong=35, more_per_wrong=9),
                             right=equal_to(False), at_worst=equal_to(True), search_to=400)

    def test_no_trial_leaves_a_flow_out_whatever_its_luck(self) -> None:
        """So a change that always breaks one of these trials is caught, however seldom it breaks others."""
        def expect_back_in_one_of_ten_runs(trial: int) -> None:
            self.assertFalse(all(self.late(trial, FIRST_SEED + run) for run in range(10)), f"seed {trial}")

        play_all(expect_back_in_one_of_ten_runs, USUAL_TRIALS + TRIALS_THAT_ONCE_FAILED)

    def test_most_of_the_hard_trials_leave_no_flow_out(self) -> None:
        def late_trials(seed: int) -> int:
            hard = TRIALS_THAT_ONCE_FAILED + TRIALS_WITH_POOR_PATHS
            return sum(play_all(lambda trial: self.late(trial, seed), hard).values())

        expect_on_most_seeds(late_trials, Gate(1, most_wrong=2, more_per_wrong=1), right=below(5), at_worst=below(10))

    def test_the_mean_share_on_time_holds(self) -> None:
        def mean_share(seed: int) -> float:
            trials = USUAL_TRIALS + TRIALS_THAT_ONCE_FAILED + TRIALS_WITH_POOR_PATHS
            reports = play_all(lambda trial: self.report(trial, seed), trials).values()
            return fmean(each["checked"]["messages_on_time"] / each["checked"]["messages"] for each in reports)

        expect_on_most_seeds(mean_share, Gate(1), right=at_least(0.83))
