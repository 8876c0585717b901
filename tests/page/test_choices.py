"""The page keeps what its user has chosen, and changes it only when asked to."""
import csv
import shutil
import subprocess
import time
from pathlib import Path

from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

from browser import PILOT, PUNCTUAL, PageTest


class Choices(PageTest):
    plant: Path
    state: Path

    def open_live(self) -> None:
        self.plant = shutil.copytree(PILOT, self.folder / self.id())
        self.state = self.folder / f"{self.id()} state"
        self.start("run", self.plant, "--state", self.state)
        self.browser.get(self.live_view(self.plant, self.state))
        self.wait_for(lambda: int(self.browser.find_element(By.ID, "time").get_attribute("max") or 0) >= 4)

    def in_the_past(self) -> bool:
        return bool(self.browser.find_element(By.CSS_SELECTOR, "header #past").is_displayed())

    def swipe(self, right: int, down: int) -> None:
        """One finger, from the timeline's left part."""
        x, y = self.browser.execute_script("const box = document.getElementById('timeline').getBoundingClientRect();"
                                           "return [box.left + 60, box.top + box.height / 2]")
        for step in range(11):
            self.browser.execute_cdp_cmd("Input.dispatchTouchEvent", {
                "type": "touchMove" if step else "touchStart",
                "touchPoints": [{"x": x + right * step / 10, "y": y + down * step / 10}]})
        self.browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": "touchEnd", "touchPoints": []})

    def test_a_finger_that_scrolls_from_the_timeline_stays_in_the_present(self) -> None:
        self.addCleanup(self.browser.execute_cdp_cmd, "Emulation.clearDeviceMetricsOverride", {})
        self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                                     {"width": 820, "height": 1100, "deviceScaleFactor": 1, "mobile": True})
        self.open_live()
        self.swipe(3, -150)
        self.wait_for(lambda: self.browser.execute_script("return scrollY") > 0)
        clock = self.texts("#clock")
        self.wait_for(lambda: self.texts("#clock") != clock or clock[0].startswith("At"))
        self.assertRegex(self.texts("#clock")[0], "^Now")
        self.assertFalse(self.in_the_past())

        self.swipe(150, 3)
        self.wait_for(self.in_the_past)
        self.browser.find_element(By.ID, "past").click()
        self.wait_for_text("#clock", "Now")
        ActionChains(self.browser).click(self.browser.find_element(By.ID, "timeline")).perform()
        self.wait_for(self.in_the_past)

    def test_a_link_taken_at_now_has_its_moment_and_a_reload_stays_in_the_present(self) -> None:
        self.open_live()
        clock, link = self.browser.execute_script("return [document.getElementById('clock').innerText, location.href]")
        time.sleep(2)
        self.browser.refresh()
        self.wait_for_text("#clock", "Now")
        self.browser.get("about:blank")
        self.browser.get(link)
        self.wait_for_text("#clock", ":")
        self.assertEqual(self.texts("#clock"), [clock.replace("Now,", "At")])

    def test_a_link_whose_moment_is_gone_says_so(self) -> None:
        self.open_live()
        self.browser.execute_script("location.hash = 't=2020-01-01T00:00:00.000Z&now'")
        self.wait_for_text("#clock", "The link's moment is no longer kept")
        self.assertFalse(self.in_the_past())

    def test_the_warning_of_a_dead_server_stays_in_sight_on_a_small_screen(self) -> None:
        self.addCleanup(self.browser.set_window_size, 1400, 1000)
        self.browser.set_window_size(1024, 768)
        self.open_live()
        self.browser.execute_script("document.getElementById('table-panel').scrollIntoView()")
        self.server.terminate()
        self.wait_for_text("#clock", "Last heard")
        top, scrolled = self.browser.execute_script(
            "return [document.getElementById('trouble').getBoundingClientRect().top, scrollY]")
        self.assertGreater(scrolled, 200)
        self.assertGreaterEqual(top, 0)

    def test_a_link_scrolls_to_its_flow(self) -> None:
        subprocess.run([PUNCTUAL, "sim", PILOT, "--record", self.folder / "record"], capture_output=True, check=True)
        last = (PILOT / "flows.csv").read_text().splitlines()[-1].partition(",")[0]
        self.browser.get(f"{self.view(self.folder / 'record')}#flow={last}")
        self.wait_for_text("#flow-name", last)
        self.wait_for_text("#rows [aria-pressed=true]", last)

    def test_a_change_of_the_lists_keeps_the_choices_and_the_past(self) -> None:
        self.open_live()
        with open(self.plant / "flows.csv", newline="") as file:
            rows = list(csv.DictReader(file))
        changed = next(row for row in reversed(rows) if row["direction"] == "up")
        rows.remove(next(row for row in rows if row["direction"] == "up"))
        self.browser.find_element(By.ID, "events-tab").click()
        self.browser.find_element(By.ID, "search").send_keys(changed["flow"])
        old_terms = f"{changed['flow']} <{changed['deadline_ms']} ms"
        self.wait_for_text("#flow-name", old_terms)
        before = self.browser.execute_script("window.same = true; return location.hash")

        changed["deadline_ms"] = "3210"
        with open(self.plant / "flows.csv", "w", newline="") as file:
            table = csv.DictWriter(file, rows[0].keys())
            table.writeheader()
            table.writerows(rows)
        subprocess.run([PUNCTUAL, "apply", self.plant, "--state", self.state], capture_output=True, check=True)
        self.wait_for_text("#flow-name", f"{changed['flow']} <3210 ms")
        self.assertTrue(self.browser.execute_script("return window.same"))
        self.assertEqual(self.browser.find_element(By.ID, "search").get_attribute("value"), changed["flow"])
        self.assertTrue(self.browser.find_element(By.ID, "events").is_displayed())
        self.assertIn("68 flows", self.texts("#subtitle")[0])
        self.assertEqual(sum(int(count) for count in self.texts("#states b")), 68)
        self.browser.find_element(By.ID, "clear").click()
        self.wait_for_text("#flow-count", "68 and 1 not listed")

        self.browser.execute_script("location.hash = arguments[0]", before)
        self.wait_for_text("#flow-name", old_terms)
        self.assertIn("69 flows", self.texts("#subtitle")[0])
