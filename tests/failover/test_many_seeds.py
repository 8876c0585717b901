"""A gateway's death in `herd`, on more seeds than the five of CMakeLists.txt, which are among the better ones."""
import os
import re
import subprocess
import unittest
from pathlib import Path

from known_issue import at_least, expect_known_issue
from program import SOURCE

PILOT = SOURCE / "plants/pilot"


class ManySeeds(unittest.TestCase):
    def test_known_issue_nineteen_in_twenty_of_a_dead_gateways_flows_are_back_in_five_seconds(self) -> None:
        done = subprocess.run([Path(os.environ["PUNCTUAL"]).with_name("measure_failover"), PILOT,
                               PILOT / "scenarios/herd.toml", *map(str, range(1, 25))], capture_output=True, text=True)
        self.assertIn("missed in replication: 0 of", done.stdout, done.stderr)
        percent = float(re.findall(r"admitted 5 s later: ([\d.]+)%", done.stdout)[0])
        expect_known_issue(percent, right=at_least(95), at_worst=at_least(75))
