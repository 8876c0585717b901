import os
import sys
from pathlib import Path

from compare_builds import shortened
from plantgen.scenarios import event, scenario
from program import SOURCE, ProgramTest

# Its share is 0.5, and more by a hundredth for each seed if it is given --set=gain=1.
STAND_IN = """#!{python}
import json, sys
seed = int(sys.argv[sys.argv.index("--seed") + 1])
print(json.dumps({{"broken": {broken}, "promised_share": 0.5 + seed * ("--set=gain=1" in sys.argv) / 100,
                  "by_priority": {{"0": 0.9}}, "loops": 4, "loops_held": 3}}))
"""


class CompareBuilds(ProgramTest):
    def stand_in(self, name: str, broken: str = "{}") -> Path:
        (self.scratch / name).write_text(STAND_IN.format(python=sys.executable, broken=broken))
        (self.scratch / name).chmod(0o700)
        return self.scratch / name

    def compare(self, *arguments: str | Path, status: int = 0) -> str:
        return self.call(sys.executable, SOURCE / "tools/compare_builds.py", *arguments, "--cache=cache", "--jobs=1",
                         "--only", "small: skid", status=status)

    def last_row(self, *arguments: str | Path) -> list[str]:
        return self.compare(*arguments).splitlines()[-2].split()

    def test_differences_are_paired_by_draw(self) -> None:
        program = self.stand_in("program")
        self.assertEqual(self.last_row(program, program, "--set-after=gain=1", "--draws", "1", "3"),
                         "all 50.00 +2.00 ± 1.00 90.00 +0.00 ± 0.00 75.00 +0.00 ± 0.00".split())

    def test_a_broken_promise_fails_the_whole(self) -> None:
        self.assertIn("BROKE late", self.compare(self.stand_in("good"), self.stand_in("bad", '{"late": 1}'), status=1))

    def test_a_worse_radio_loses_share(self) -> None:
        program = os.environ["PUNCTUAL"]
        row = self.last_row(program, program, "--set-after=radio.channels=[11]", "--draws", "1")
        self.assertGreater(float(row[1]), 50)
        self.assertLess(float(row[2]), -5)

    def test_a_run_that_cannot_be_made_is_no_pass(self) -> None:
        program = os.environ["PUNCTUAL"]
        self.assertIn("absent", self.compare(program, program, "--set-before=radio.absent=1", status=2))

    def test_only_the_times_after_the_cold_start_shrink(self) -> None:
        short = shortened(scenario("", [event("loss", 0), event("alarm", 60, 120), event("power_off", 100, 40)]))
        self.assertEqual(short.keys, {"score": [60, 90], "duration_s": 93})
        self.assertEqual(short.events, [event("loss", 0), event("alarm", 60, 30), event("power_off", 70, 10)])
