"""Runs the built program as a user does."""
import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any

import played

SOURCE = Path(__file__).resolve().parents[2]


def event_text(event: dict[str, Any]) -> str:
    """An event as a scenario's file has it."""
    return "[[event]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in event.items())


class ProgramTest(unittest.TestCase):
    def setUp(self) -> None:
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="punctual test ")))

    def call(self, *command: str | Path, status: int = 0) -> str:
        """Gives the standard output, or after a failure the standard error."""
        done = subprocess.run(command, cwd=self.scratch, capture_output=True, text=True)
        self.assertEqual(done.returncode, status, done.stdout + done.stderr)
        return done.stderr if status else done.stdout

    def punctual(self, *arguments: str | Path, status: int = 0) -> str:
        return self.call(os.environ["PUNCTUAL"], *arguments, status=status)

    def simulate(self, plant: str | Path, scenario: str | Path, seed: int, *options: str) -> dict[str, Any]:
        """Gives the report of `punctual sim`. A run that breaks a promise fails the test, on any seed."""
        files = [self.scratch / plant / "plant.toml", self.scratch / scenario,
                 *sorted(file for file in (self.scratch / plant).iterdir() if file.suffix in (".csv", ".k7"))]
        arguments = ["--json", f"--seed={seed}", *options]
        report: dict[str, Any] = json.loads(played.once(
            Path(os.environ["PUNCTUAL"]), [*arguments, *(file.read_bytes() for file in files)],
            lambda: self.punctual("sim", plant, scenario, *arguments)))
        self.assertEqual(report["broken"], {}, f"seed {seed}")
        return report
