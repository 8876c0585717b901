"""The installed Python package works, with its types, away from the checkout and the build folder."""
import os
import subprocess
import sys
from unittest import mock

from program import SOURCE, ProgramTest


class InstalledPython(ProgramTest):
    def start(self, *command: str) -> subprocess.Popen[str]:
        process = self.enterContext(
            subprocess.Popen(command, cwd=self.scratch, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        self.addCleanup(process.terminate)
        return process

    def says(self, text: str, process: subprocess.Popen[str]) -> bool:
        return any(text in line for line in process.stdout or [])

    def install(self) -> None:
        self.call("cmake", "--install", os.environ["PUNCTUAL_BUILD"], "--prefix", self.scratch / "prefix")
        self.enterContext(mock.patch.dict(os.environ, XDG_STATE_HOME=str(self.scratch / "home"),
                                          PYTHONPATH=str(self.scratch / "prefix/lib/python3/dist-packages")))

    def test_it_has_the_version_of_the_program_and_the_changelog(self) -> None:
        self.install()
        version = self.call(sys.executable, "-c", "import punctual; print(punctual.__version__)").strip()
        self.assertEqual(self.call("prefix/bin/punctual", "--version"), f"punctual {version}\n")
        self.assertIn(f"## {version}", (SOURCE / "CHANGELOG.md").read_text().splitlines())

    def test_the_example_passes_the_type_checker_and_moves_a_valve(self) -> None:
        self.install()
        example = "prefix/share/punctual/examples/python/relief.py"
        self.call(sys.executable, "-m", "mypy", "--strict", example)
        self.call("prefix/bin/punctual", "init", "plant")
        self.assertTrue(self.says("is running", self.start("prefix/bin/punctual", "run", "plant", "--state", "state")))
        controller = self.start(sys.executable, example, "state/clients/operator", "PT-101.PV", "PV-101.OUT")
        self.assertTrue(self.says("confirmed after", controller))
