"""Runs `punctual sim` as a user would, and has the audit judge its records."""
import json
import os
import pty
import subprocess
import tempfile
import unittest
from pathlib import Path

import audit
from plantgen import variants

PUNCTUAL = os.environ["PUNCTUAL"]
PILOT = Path(__file__).parents[2] / "plants" / "pilot"


def scenario(name: str) -> Path:
    return PILOT / "scenarios" / f"{name}.toml"


class SimCommand(unittest.TestCase):
    def setUp(self) -> None:
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def sim(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run([PUNCTUAL, "sim", PILOT, *arguments], capture_output=True, text=True,
                              env={"TMPDIR": str(self.scratch)})

    def expect_the_audit_to_pass(self, name: str, *arguments: str) -> None:
        record = self.scratch / "record"
        done = self.sim(scenario(name), "--record", record, "--json", *arguments)
        judged = audit.audit(PILOT, scenario(name), record)
        self.assertEqual(judged["broken"], {})
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertGreater(judged["promised_share"], 0.5)
        reported = json.loads(done.stdout)
        self.assertEqual({key: reported[key] for key in judged}, judged)

    def test_the_audit_passes_every_scenario(self) -> None:
        for name in ("quiet", "alarm", "full-alarm", "unit-alarm", "faults", "two-disks", "herd", "crash-in-alarm",
                     "interference", "shift"):
            with self.subTest(name):
                self.expect_the_audit_to_pass(name)

    def test_settle_gives_the_run_of_a_scenario_that_was_put_off(self) -> None:
        variants.vary(PILOT, self.scratch / "later", settle_s=20)
        for name in ("faults", "interference"):
            with self.subTest(name):
                self.sim(scenario(name), "--settle=20", "--record", self.scratch / "option")
                self.sim(self.scratch / f"later/scenarios/{name}.toml", "--record", self.scratch / "file")
                for table in ("delivered.csv", "status.csv", "flows.csv"):
                    by_option, by_file = ((self.scratch / way / table).read_bytes() for way in ("option", "file"))
                    self.assertTrue(by_option == by_file, table)

    def test_a_seed_repeats_to_the_byte(self) -> None:
        def record(folder: str, seed: str) -> dict[Path, bytes]:
            path = self.scratch / folder
            self.sim(scenario("faults"), "--seed", seed, "--record", path)
            return {file.relative_to(path): file.read_bytes() for file in path.rglob("*.csv")}

        first = record("first", "7")
        self.assertIn(Path("stored/GW-1.csv"), first)
        self.assertTrue(first == record("again", "7"))
        self.assertTrue(first[Path("delivered.csv")] != record("other", "8")[Path("delivered.csv")])

    def test_it_leaves_no_file_behind_and_a_log_gets_only_whole_lines_of_progress(self) -> None:
        done = self.sim()
        self.assertEqual(done.returncode, 0)
        self.assertRegex(done.stderr, r"\A(\d+ of 120 s, \d+ of 69 flows admitted, [\d.]+ times real time\n)*\Z")
        self.assertIn("120 s", done.stdout)
        self.assertEqual(list(self.scratch.iterdir()), [])

    def test_it_shows_progress_on_a_terminal_and_a_kill_leaves_no_file(self) -> None:
        terminal, its_end = pty.openpty()
        with subprocess.Popen([PUNCTUAL, "sim", PILOT, scenario("shift")], stdout=subprocess.DEVNULL, stderr=its_end,
                              env={"TMPDIR": str(self.scratch)}) as process:
            os.close(its_end)
            shown = os.read(terminal, 200).decode()
            process.kill()
        os.close(terminal)
        self.assertIn("of 2403 s", shown)
        self.assertEqual(list(self.scratch.iterdir()), [])

    def test_a_missing_scenario_is_bad_input(self) -> None:
        done = self.sim(self.scratch / "absent.toml")
        self.assertEqual(done.returncode, 2)
        self.assertIn("absent.toml", done.stderr)
