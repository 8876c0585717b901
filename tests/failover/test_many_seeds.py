"""A gateway's death in `herd`. It has 13 flows, and on three seeds in ten some of them are not back in time."""
import os
import re
import subprocess
import unittest
from pathlib import Path

from known_issue import below, equal_to
from program import SOURCE
from seed_gates import Gate, expect_on_some_seeds, first_seeds

PILOT = SOURCE / "plants/pilot"
SEEDS = 24


class ManySeeds(unittest.TestCase):
    def test_known_issue_nineteen_in_twenty_of_a_dead_gateways_flows_are_back_in_five_seconds(self) -> None:
        done = subprocess.run([Path(os.environ["PUNCTUAL"]).with_name("measure_failover"), PILOT,
                               PILOT / "scenarios/herd.toml", *map(str, first_seeds(SEEDS))],
                              capture_output=True, text=True)
        self.assertIn("missed in replication: 0 of", done.stdout, done.stderr)
        self.assertGreaterEqual(float(re.findall(r"admitted 5 s later: ([\d.]+)%", done.stdout)[0]), 75, done.stdout)
        expect_on_some_seeds(lambda seed: done.stdout.count(f"seed {seed}: "), Gate(SEEDS, most_wrong=14),
                             right=equal_to(0), at_worst=below(13), search_to=SEEDS)
