"""A short run of tools/check_handovers.py: every kind of upset twice, on five plants side by side."""
import os
import sys

from cores import reserves_cores
from program import SOURCE, ProgramTest


class Handovers(ProgramTest):
    @reserves_cores(2)
    def test_no_valve_fails_safe_or_is_stepped_and_history_equals_its_own_log(self) -> None:
        self.call(sys.executable, SOURCE / "tools/check_handovers.py", "record", "--each", "2",
                  "--build", os.environ["PUNCTUAL_BUILD"])
