"""Gives each test its own copy of a record, to falsify."""
import shutil
import tarfile
import tempfile
import unittest
from collections.abc import Callable
from pathlib import Path

from check.changes import Lists
from check.judge import judge

FIRST, RESTARTED, STANDBY = (f"controllers/{name}.tsv" for name in (
    "first-controller.1", "first-controller.2", "second-controller.1"))

Line = list[str]


def shifted(line: Line, by_us: int) -> Line:
    return [line[0], str(int(line[1]) + by_us), *line[2:]]


class Doctoring(unittest.TestCase):
    plant: Path
    archive: Path  # A kept record is the same each time, whereas what a live run delivers depends on its host.
    original: Path

    @classmethod
    def setUpClass(cls) -> None:
        cls.original = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        with tarfile.open(cls.archive) as archive:
            archive.extractall(cls.original)
        # The kept records' valves had watchdogs of three periods and D, which is shorter than today's default.
        cls.plant = shutil.copytree(cls.plant, Path(cls.enterClassContext(tempfile.TemporaryDirectory())) / "plant")
        lists = Lists(cls.plant)
        for row in lists.flows.values():
            watchdog_ms = 3 * float(row["period_ms"]) + float(row["deadline_ms"])
            row["watchdog_ms"] = str(watchdog_ms) if row["direction"] == "down" else ""
        lists.write(cls.plant)

    def setUp(self) -> None:
        self.record = Path(self.enterContext(tempfile.TemporaryDirectory())) / "record"
        shutil.copytree(self.original, self.record)

    def lines(self, file: str) -> list[Line]:
        return [line.split("\t") for line in (self.record / file).read_text().split("\n")[:-1]]

    def rewrite(self, file: str, lines: list[Line]) -> None:
        (self.record / file).write_text("".join("\t".join(line) + "\n" for line in lines))

    def doctor(self, file: str, kind: str, flow: str, change: Callable[[list[Line]], list[Line]]) -> None:
        lines = self.lines(file)
        chosen = [line for line in lines if (line[0], line[2]) == (kind, flow)]
        others = [line for line in lines if (line[0], line[2]) != (kind, flow)]
        self.rewrite(file, others + change(chosen))

    def assert_caught(self, *rules: str) -> None:
        self.assertLessEqual(set(rules), set(judge(self.plant, self.record).broken))
