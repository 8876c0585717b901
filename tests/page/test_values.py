"""A live plant's values on the page."""
import shutil
import signal

from browser import PageTest
from program import SOURCE
from selenium.webdriver.common.by import By


class Values(PageTest):
    def test_text_stays_text_and_a_frozen_server_leaves_no_value_good(self) -> None:
        plant = shutil.copytree(SOURCE / "examples/instrument/plant", self.folder / "plant")
        flows = plant / "flows.csv"
        flows.write_text(flows.read_text().replace("Feed meter", "<i>Feed</i>").replace("[kg]", "[<b>kg]"))
        self.start("run", plant, "--state", self.folder / "state")
        self.browser.get(self.live_view(plant, self.folder / "state") + "#flow=XV.OUT")
        self.wait_for_text("#flow-values", "After 3000 ms without a command, it goes to false.")

        self.browser.find_element(By.ID, "search").send_keys("FT.PV")
        self.wait_for_text("#flow-values", "good")
        self.assertRegex(self.texts("#flow-values")[0], r"<i>Feed</i>\s*Newest: flow=\S+ kg/s, total=\d+ <b>kg, empty=")
        self.browser.set_window_size(1366, 768)
        self.assertGreater(self.browser.find_element(By.ID, "flow-chart").size["height"], 100)
        self.server.send_signal(signal.SIGSTOP)
        self.addCleanup(self.server.send_signal, signal.SIGCONT)
        self.wait_for_text("#flow-values .not-good", "stale")
        self.wait_for_text("#trouble", "(no answer in 5 s)")

        self.server.send_signal(signal.SIGCONT)
        self.browser.find_element(By.ID, "events-tab").click()
        self.wait_for_text("#events", "Not known")
        self.browser.find_element(By.XPATH, "//*[@id='events']/button[contains(b, 'Not known')]").click()
        self.wait_for_text("#gateways", "not known")

    def test_a_valve_that_has_failed_safe_says_so_until_it_is_commanded(self) -> None:
        plant, state = SOURCE / "examples/instrument/plant", self.folder / "valve's state"
        self.start("run", plant, "--state", state)
        self.browser.get(self.live_view(plant, state) + "#flow=XV.OUT")
        self.wait_for_text("#flow-values .not-good", "(false), and no command since")
        self.start("controller", "--state", state)
        self.wait_for_text("#flow-values", "Failed safe earlier at")
        self.assertEqual(self.texts("#flow-values .not-good"), [])
