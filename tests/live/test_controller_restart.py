"""A flow whose whole budget is two misses, across the lives of its controller."""
import json
import signal
import subprocess
import time
from typing import Any

from live_plant import ServingTest

FLOWS = """flow,device,direction,period_ms,min_period_ms,deadline_ms,q
GD-1.PV,PT-1,up,8000,2000,1000,0.999
"""


class ControllerRestart(ServingTest):
    def first_event(self, process: subprocess.Popen[str], key: str, *values: str) -> dict[str, Any]:
        assert process.stdout
        event: dict[str, Any] = next(event for event in map(json.loads, process.stdout) if event.get(key) in values)
        return event

    def test_neither_an_exit_nor_a_death_between_readings_costs_a_miss(self) -> None:
        (self.plant / "flows.csv").write_text(FLOWS)
        self.run_plant()
        for end in (signal.SIGTERM, signal.SIGKILL, None):
            controller = self.start("controller", "--json", "--for", "60")
            # It is admitted only with its whole budget.
            self.first_event(controller, "state", "admitted")
            if end:
                watch = self.start("watch", "--json", "--for", "30")
                self.first_event(watch, "event", "reading")
                time.sleep(1)
                controller.send_signal(end)
                # A reading is sent while no controller runs.
                self.first_event(watch, "event", "reading")
