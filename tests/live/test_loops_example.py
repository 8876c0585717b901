import os
import subprocess
from pathlib import Path

from live_plant import FLOWS, LiveTest, eventually


class LoopsExample(LiveTest):
    def test_it_drives_the_valve_against_the_error(self) -> None:
        header, *flows = FLOWS.splitlines()
        rows = [f"{flow},{'PIC-1' if '-1.' in flow else ''}" for flow in flows]
        (self.plant / "flows.csv").write_text("\n".join([header + ",loop", *rows]))
        self.start("run", self.plant)
        eventually(self.readings)
        program = Path(os.environ["PUNCTUAL"]).with_name("loops-live")
        access = self.punctual("credential", "pid", "--command").strip()
        controller = self.enterContext(subprocess.Popen([program, access], stdout=subprocess.PIPE, text=True))
        self.addCleanup(controller.kill)
        assert controller.stdout
        self.assertTrue(any("1 of 1 loops measured, 1 of 1 valves admitted" in line for line in controller.stdout))

        # The stand-in sensor's wave does not answer to the valve, so the PID runs to the end of its travel.
        def is_at_its_end() -> bool:
            pressure = eventually(lambda: self.readings("PT-1.PV"))[-1]["value"]
            last = eventually(lambda: self.attempt("history", "--kind=commands", "PV-1.OUT"))[-1]
            return bool(last["issuer"] == "pid" and last["value"] == (0 if pressure > 50 else 100))

        eventually(is_at_its_end)
