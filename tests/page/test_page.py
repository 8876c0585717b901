"""The page in a real browser, as `punctual view` serves it."""
import contextlib
import csv
import http.client
import os
import shutil
import socket
import subprocess
import tempfile
import unittest
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlsplit

from selenium.webdriver import Chrome, ChromeOptions
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

PUNCTUAL = os.environ["PUNCTUAL"]
PILOT = Path(__file__).resolve().parents[2] / "plants" / "pilot"
MARKUP = "<img src=x onerror=alert(1)>"
PATIENCE_S = 90
SCENARIO = """
duration_s = 83
score = [60, 80]
[[event]]
type = "power_off"
at_s = 70
devices = ["PT-1040"]
"""


def start_browser() -> Chrome:
    options = ChromeOptions()
    for flag in ("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
                 "--disable-component-update", "--disable-sync", "--window-size=1400,1000"):
        options.add_argument(flag)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    return Chrome(service=Service(shutil.which("chromedriver") or "chromedriver"), options=options)


class Page(unittest.TestCase):
    browser: Chrome
    folder: Path

    @classmethod
    def setUpClass(cls) -> None:
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        (cls.folder / "scenario.toml").write_text(SCENARIO)
        subprocess.run([PUNCTUAL, "sim", PILOT, cls.folder / "scenario.toml", "--record", cls.folder / "record"],
                       stdout=subprocess.DEVNULL, check=True)
        cls.browser = cls.enterClassContext(start_browser())

    def start(self, *arguments: str | Path) -> subprocess.Popen[str]:
        process = self.enterContext(subprocess.Popen([PUNCTUAL, *arguments], stdout=subprocess.PIPE, text=True))
        self.addCleanup(process.terminate)
        return process

    def view(self, *arguments: str | Path) -> str:
        """Starts the server and gives its address, or nothing if it ends at once."""
        self.server = self.start("view", *arguments, "--port", "0")
        assert self.server.stdout
        return self.server.stdout.readline().strip().rpartition(" ")[2]

    def texts(self, selector: str) -> list[str]:
        found: list[str] = self.browser.execute_script(
            "return [...document.querySelectorAll(arguments[0])].map((each) => each.innerText)", selector)
        return found

    def wait_for(self, condition: Callable[[], object]) -> None:
        WebDriverWait(self.browser, PATIENCE_S, 0.05).until(lambda _: condition())

    def wait_for_text(self, selector: str, text: str) -> None:
        self.wait_for(lambda: any(text in each for each in self.texts(selector)))

    def test_a_dead_device_is_an_alarm_that_leads_to_its_flow(self) -> None:
        self.browser.get_log("browser")
        url = self.view(PILOT, self.folder / "record")
        self.browser.get(url + "#t=75")
        self.wait_for_text(".alarm", "Device silent: PT-1040")
        self.assertEqual(sum(int(count) for count in self.texts("#states b")), 69)
        self.assertIn("all kept", self.texts("#figures")[0])

        self.browser.find_element(By.XPATH, "//button[b='Device silent: PT-1040']").click()
        self.wait_for_text("#flow-count", "PT-1040")
        self.assertRegex("|".join(self.texts("#rows .row")), r"PT-1040.PV\sdegraded")

        self.browser.find_element(By.ID, "time").send_keys("\ue012" * 10)  # The left arrow.
        self.wait_for_text("#clock", "At 65 s")
        self.assertNotIn("Device silent: PT-1040", self.texts(".alarm b"))

        for canvas in ("map", "timeline", "flow-chart"):
            colours = self.browser.execute_script(
                "const c = document.getElementById(arguments[0]);"
                "const pixels = c.getContext('2d').getImageData(0, 0, c.width, c.height).data;"
                "return new Set(new Uint32Array(pixels.buffer)).size", canvas)
            self.assertGreater(colours, 20, canvas)
        fetched = self.browser.execute_script("return performance.getEntriesByType('resource').map((e) => e.name)")
        self.assertEqual({urlsplit(name).netloc for name in fetched}, {urlsplit(url).netloc})
        self.assertEqual(self.browser.get_log("browser"), [])

    def test_the_table_makes_only_the_rows_in_view_and_can_be_searched(self) -> None:
        self.browser.get(self.view(PILOT, self.folder / "record"))
        self.wait_for_text("#flow-count", "69")
        top = self.texts("#rows .row")
        self.assertLess(len(top), 20)
        self.browser.execute_script("document.getElementById('scroller').scrollTop = 1e6")
        self.wait_for(lambda: not set(top) & set(self.texts("#rows .row")))
        self.browser.find_element(By.ID, "search").send_keys("pv-1003")
        self.wait_for_text("#flow-name", "PV-1003.OUT <60 ms, 0.99>")
        self.assertEqual(len(self.texts("#rows .row")), 1)

    def test_users_text_stays_text(self) -> None:
        plant = shutil.copytree(PILOT, self.folder / "odd")
        record = shutil.copytree(self.folder / "record", self.folder / "odd record")
        (plant / "plant.toml").write_text(f'name = "{MARKUP}"\n')
        with open(record / "status.csv", "a", newline="", encoding="utf-8") as file:
            csv.writer(file).writerow(["PT-1040.PV", 82_500_000, "refused", MARKUP, MARKUP, ""])
        self.browser.get(self.view(plant, record) + "#t=83&flow=PT-1040.PV")
        for selector in ("h1", ".alarm b", ".alarm span", "#flow-note"):
            self.wait_for_text(selector, MARKUP)
        self.assertEqual(self.texts("img"), [])

    def test_it_is_served_on_loopback_for_reading_under_its_own_name(self) -> None:
        address = urlsplit(self.view(PILOT, self.folder / "record"))
        self.assertEqual(address.hostname, "127.0.0.1")
        for method, path, host, status in (("GET", "/plant.json", "localhost:1", 200),
                                           ("GET", "/flow/69.json", "localhost", 404),
                                           ("GET", "/moment/999999.json", address.netloc, 200),
                                           ("GET", "/plant.json", "other.invalid", 403),
                                           ("POST", "/", "localhost", 403)):
            connection = http.client.HTTPConnection(address.netloc)
            self.addCleanup(connection.close)
            connection.request(method, path, headers={"Host": host})
            self.assertEqual(connection.getresponse().status, status, (method, path, host))
        second = self.start("view", PILOT, self.folder / "record", "--port", str(address.port))
        self.assertEqual(second.wait(PATIENCE_S), 2)

    def test_a_body_is_never_served_as_a_request(self) -> None:
        address = urlsplit(self.view(PILOT, self.folder / "record"))
        # httplib drops what it has read ahead, so the body follows the answer.
        body = b"GET /plant.json HTTP/1.1\r\nHost: localhost\r\n\r\n"
        for method, host in ("POST", "other.invalid"), ("GET", "other.invalid"), ("GET", "localhost"), ("ODD", "a"):
            client = self.enterContext(socket.create_connection(("127.0.0.1", address.port or 0), PATIENCE_S))
            client.sendall(f"{method} / HTTP/1.1\r\nHost: {host}\r\nContent-Length: {len(body)}\r\n\r\n".encode())
            answers = client.recv(1)
            with contextlib.suppress(ConnectionError):
                client.sendall(body)
                while more := client.recv(1 << 16):
                    answers += more
            self.assertEqual(answers.count(b"HTTP/1.1 "), 1, (method, host))

    def test_a_live_plant_and_then_a_server_that_has_gone(self) -> None:
        state = self.folder / "state"
        self.start("run", PILOT, "--state", state)
        urls: list[str] = []

        def connects() -> str:
            urls.append(self.view(PILOT, "--state", state))
            return urls[-1]

        self.wait_for(connects)
        self.browser.get(urls[-1])
        self.wait_for_text("#subtitle", "Live")
        self.wait_for(lambda: any(count != "0" for count in self.texts("#states .admitted b")))
        self.browser.find_element(By.ID, "search").send_keys(".PV")
        self.wait_for_text("#rows .figure", " ms")
        self.server.terminate()
        self.wait_for(lambda: self.browser.find_element(By.ID, "trouble").is_displayed())
