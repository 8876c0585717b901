"""Admission by force, as a user measures needless marks with it."""
import json
import os
import sys

from program import SOURCE, ProgramTest

PILOT = SOURCE / "plants/pilot"
SCENARIO = """duration_s = 53
score = [20, 50]

[[event]]
type = "power_off"
at_s = 30
for_s = 10
devices = ["PT-1057"]
"""


class NeedlessMarks(ProgramTest):
    def setUp(self) -> None:
        super().setUp()
        self.scenario = self.scratch / "outage.toml"
        self.scenario.write_text(SCENARIO)

    def test_forcing_a_dead_sensor_breaks_a_promise(self) -> None:
        self.punctual("sim", PILOT, self.scenario)
        self.punctual("sim", PILOT, self.scenario, "--force=PT-1057.PV", status=1)

    def test_an_unknown_flow_is_named(self) -> None:
        self.assertIn("no flow PT-0", self.punctual("sim", PILOT, self.scenario, "--force=PT-0", status=2))

    def test_the_mark_of_a_dead_sensor_is_not_needless(self) -> None:
        found = json.loads(self.call(sys.executable, SOURCE / "tools/needless_marks.py", PILOT, self.scenario,
                                     "--punctual", os.environ["PUNCTUAL"]))
        self.assertLess(found["could_be_met"], found["forced"])
        self.assertLess(found["held_out_but_met"], 0.02)
        self.assertLess(found["promised_but_missed"], 0.02)
