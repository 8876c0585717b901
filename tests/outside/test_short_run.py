"""The pilot runs live through the short check's faults."""
import os
import sys
from pathlib import Path

from cores import reserves_cores
from program import SOURCE, ProgramTest


class ShortRun(ProgramTest):
    @reserves_cores(4)
    def test_every_promise_is_kept(self) -> None:
        self.call(sys.executable, SOURCE / "tools/check_promises.py", SOURCE / "plants/pilot", self.scratch / "record",
                  "--short", "--programs", Path(os.environ["PUNCTUAL"]).parent)
