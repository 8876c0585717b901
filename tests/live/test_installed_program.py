"""Which program a gateway becomes when it restarts under `run`."""
import os
import shutil
from pathlib import Path

from live_plant import ServingTest, children_of, eventually


class InstalledProgram(ServingTest):
    def test_it_is_the_one_that_the_link_now_leads_to(self) -> None:
        built = Path(os.environ["PUNCTUAL"])
        (self.scratch / "new").mkdir()
        new = Path(shutil.copy(built, self.scratch / "new"))
        current = self.scratch / "current"
        current.symlink_to(built.parent)
        run = self.start("run", self.plant, "--state", self.state, program=current / built.name)
        eventually(self.readings)
        current.unlink()
        current.symlink_to(new.parent)
        self.punctual("restart", self.state / "gateways/GW-1")
        self.assertTrue(new.samefile(f"/proc/{children_of(run)['GW-1']}/exe"))
