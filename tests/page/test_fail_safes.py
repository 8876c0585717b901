"""A live plant's valves in fail-safe, in a real browser."""
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from browser import PUNCTUAL, PageTest
from program import SOURCE
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

# It keeps its valve open, and commands it only while a file exists.
CONTROLLER = """
import os, sys, punctual
with punctual.connect(sys.argv[1], role="primary", timeout=60) as plant, plant.valve("XV.OUT") as valve:
    plant.subscribe("FT.PV")
    while True:
        if os.path.exists(sys.argv[2]):
            valve.send(True)
        list(plant.events(0.25))
"""


class FailSafes(PageTest):
    def setUp(self) -> None:
        scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.plant = shutil.copytree(SOURCE / "examples/instrument/plant", scratch / "plant")
        self.state, self.commanding = scratch / "state", scratch / "commanding"
        header, meter, valve, *_ = (self.plant / "flows.csv").read_text().splitlines()
        (self.plant / "flows.csv").write_text(f"{header},loop\n{meter},FQ-1\n{valve},FQ-1\n")
        self.start("run", self.plant, "--state", self.state)
        self.browser.get(self.live_view(self.plant, self.state) + "#flow=XV.OUT")
        self.commanding.touch()
        self.controller = self.enterContext(subprocess.Popen(
            [sys.executable, "-c", CONTROLLER, self.state / "clients/operator", self.commanding],
            env=os.environ | {"PYTHONPATH": str(Path(PUNCTUAL).parents[1] / "python")}))
        self.addCleanup(self.controller.kill)
        self.wait_for(self.is_well)

    def is_well(self) -> bool:
        return "".join(self.texts("#rows")).count("admitted") == 2 and not self.texts("#alarms .entry")

    def assert_that_the_loop_is_lost(self) -> None:
        self.wait_for_text("#alarms .entry", "failed safe to false")
        self.assertIn("degraded", "".join(self.texts("#rows")))
        self.browser.find_element(By.ID, "events-tab").click()
        self.wait_for(lambda: any("Loop FQ-1: lost" in each and "not back" in each
                                  for each in self.texts("#events .entry")))

    def test_a_page_that_starts_after_the_controllers_death_has_an_alarm(self) -> None:
        self.controller.kill()
        self.wait_for_text("#flow-values .not-good", "no command since")
        self.browser.get(self.live_view(self.plant, self.state))
        self.assert_that_the_loop_is_lost()

    def test_a_valve_that_its_controller_neglects_is_an_alarm_until_it_is_commanded(self) -> None:
        self.commanding.unlink()
        self.assert_that_the_loop_is_lost()
        self.commanding.touch()
        self.wait_for(self.is_well)

    def test_a_past_moment_has_no_later_action_or_reading(self) -> None:
        self.commanding.unlink()
        self.wait_for_text("#flow-values .not-good", "no command since")
        self.browser.find_element(By.ID, "time").send_keys(Keys.HOME)
        self.wait_for(lambda: not self.texts("#flow-values .not-good"))
        self.browser.find_element(By.ID, "search").send_keys("FT.PV")
        self.wait_for_text("#flow-values", "Feed meter")
        self.assertNotIn("Newest", self.texts("#flow-values")[0])
