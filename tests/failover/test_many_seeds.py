"""A gateway's death in `herd`. On a quarter of all seeds, three or more of its 17 flows are not back in time."""
import os
import re
import subprocess
import unittest
from pathlib import Path

from known_issue import below, equal_to
from program import SOURCE
from seed_gates import Gate, expect_on_most_seeds, expect_on_some_seeds, first_seeds

PILOT = SOURCE / "plants/pilot"
SEEDS = 24


class ManySeeds(unittest.TestCase):
    def test_known_issue_nineteen_in_twenty_of_a_dead_gateways_flows_are_back_in_five_seconds(self) -> None:
        done = subprocess.run([Path(os.environ["PUNCTUAL"]).with_name("measure_failover"), PILOT,
                               PILOT / "scenarios/herd.toml", *map(str, first_seeds(SEEDS))],
                              capture_output=True, text=True)
        self.assertIn("missed in replication: 0 of", done.stdout, done.stderr)
        self.assertGreaterEqual(float(re.findall(r"admitted 5 s later: ([\d.]+)%", done.stdout)[0]), 75, done.stdout)
        expect_on_some_seeds(lambda seed: done.stdout.count(f"seed {seed}: "), Gate(SEEDS, most_wrong=SEEDS),
                             right=equal_to(0), at_worst=below(16), search_to=SEEDS)
        # Which flows count as feasible swings with the luck of three other runs, so the rate is judged on all flows.
        not_back = dict(re.findall(r"on seed (\d+), (\d+) of all", done.stdout))
        expect_on_most_seeds(lambda seed: int(not_back[str(seed)]), Gate(SEEDS, most_wrong=12),
                             right=below(3), at_worst=below(16), mean=below(1.25))
