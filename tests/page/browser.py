"""A real browser, and `punctual view` for it to look at."""
import os
import shutil
import subprocess
import tempfile
import unittest
from collections.abc import Callable
from pathlib import Path

from selenium.webdriver import Chrome, ChromeOptions
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.support.wait import WebDriverWait

PUNCTUAL = os.environ["PUNCTUAL"]
PILOT = Path(__file__).resolve().parents[2] / "plants" / "pilot"
PATIENCE_S = 90


def start_browser() -> Chrome:
    options = ChromeOptions()
    for flag in ("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
                 "--disable-component-update", "--disable-sync", "--window-size=1400,1000"):
        options.add_argument(flag)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    return Chrome(service=Service(shutil.which("chromedriver") or "chromedriver"), options=options)


class PageTest(unittest.TestCase):
    browser: Chrome
    folder: Path

    @classmethod
    def setUpClass(cls) -> None:
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.browser = cls.enterClassContext(start_browser())

    def tearDown(self) -> None:
        """A live page would go on asking its server, and log the failures during the next test."""
        self.browser.get("about:blank")

    def start(self, *arguments: str | Path) -> subprocess.Popen[str]:
        process = self.enterContext(subprocess.Popen([PUNCTUAL, *arguments], stdout=subprocess.PIPE, text=True))
        self.addCleanup(process.terminate)
        return process

    def view(self, *arguments: str | Path) -> str:
        """Starts the server and gives its address, or nothing if it ends at once."""
        self.server = self.start("view", *arguments, "--port", "0")
        assert self.server.stdout
        return self.server.stdout.readline().strip().rpartition(" ")[2]

    def live_view(self, plant: Path, state: Path) -> str:
        urls: list[str] = []

        def connects() -> str:
            urls.append(self.view(plant, "--state", state))
            return urls[-1]

        self.wait_for(connects)
        return urls[-1]

    def texts(self, selector: str) -> list[str]:
        found: list[str] = self.browser.execute_script(
            "return [...document.querySelectorAll(arguments[0])].map((each) => each.innerText)", selector)
        return found

    def wait_for(self, condition: Callable[[], object]) -> None:
        WebDriverWait(self.browser, PATIENCE_S, 0.05).until(lambda _: condition())

    def wait_for_text(self, selector: str, text: str) -> None:
        self.wait_for(lambda: any(text in each for each in self.texts(selector)))
