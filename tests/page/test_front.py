"""The front page of a running complex, in a real browser."""
import sys
import tempfile
from pathlib import Path

from browser import PageTest
from selenium.webdriver.common.by import By

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "live"))
from live_complex import write_complex  # noqa: E402

ODD_NAME = "<i>east & #1?"
BYTES_A_SECOND = """
const fetched = performance.getEntriesByType("resource").filter((entry) => entry.name.endsWith("complex.json"));
const bytes = fetched.reduce((sum, entry) => sum + entry.transferSize, 0);
return 1000 * bytes / (fetched.at(-1).startTime - fetched[0].startTime)
"""


class FrontPage(PageTest):
    def card(self, area: str) -> str:
        return next((text for text in self.texts(".area") if text.startswith(area)), "")

    def test_areas_come_and_go(self) -> None:
        scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))
        site, state = write_complex(scratch / "estuary"), scratch / "state"
        (site / "complex.toml").write_text((site / "complex.toml").read_text().replace("east =", f'"{ODD_NAME}" ='))
        run = self.start("run", site, "--state", state)
        self.wait_for(lambda: len(list(state.glob("*/scratch"))) == 3)
        self.browser.get(self.live_view(site, state))
        self.wait_for(lambda: all("3 of 3 gateways" in self.card(area) for area in ("north", "south", ODD_NAME)))
        run.terminate()
        self.wait_for_text("#subtitle", f"no answer from north, south, {ODD_NAME}")
        run.wait()

        # A page that starts while an area is away.
        self.start("run", site, "--state", state, "--without", "north:")
        self.browser.get(self.live_view(site, state))
        self.wait_for(lambda: self.texts("#subtitle") == ["3 areas; no answer from north"])
        self.wait_for_text(".joined", "north:LT-9.PV is unknown")
        north = self.start("run", site / "north", "--state", state / "north")
        self.start("controller", "--state", state, "north:LC-9", "south:LC-9")
        self.wait_for_text(".joined", "whole")
        self.assertEqual([text.split("\n") for text in self.texts(".joined")], [["LC-9", "north, south", "whole"]])
        self.assertEqual(self.texts(".area.lost"), [])

        north.kill()
        self.wait_for_text(".area.lost", "north")
        self.wait_for_text(".joined", "north:LT-9.PV is degraded")
        self.assertEqual(len(self.texts(".area.lost")), 1)
        self.assertLess(self.browser.execute_script(BYTES_A_SECOND), 100_000)

        self.browser.find_elements(By.CSS_SELECTOR, ".area")[2].click()
        self.wait_for_text("#plant-name", "east")
        self.wait_for_text("#rows", "PT-3.PV")
