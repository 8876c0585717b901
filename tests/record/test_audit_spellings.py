"""The audit gives one verdict however the plant is spelt, or refuses."""
import shutil
import sys
from pathlib import Path

from program import SOURCE, ProgramTest

RELEASED = Path(__file__).parent / "release-904b622"


class Spellings(ProgramTest):
    def audit(self, *edits: tuple[str, str], status: int = 0) -> str:
        plant = shutil.copytree(RELEASED / "plant", self.scratch / "plant", dirs_exist_ok=True)
        for old, new in edits:
            files = [file for file in plant.glob("*.csv") if old in file.read_text()]
            self.assertTrue(files, old)
            for file in files:
                file.write_text(file.read_text().replace(old, new))
        return self.call(sys.executable, SOURCE / "tools/audit.py", plant, RELEASED / "scenario.toml",
                         RELEASED / "record", "--json", status=status)

    def test_letter_case_and_a_byte_order_mark_change_nothing(self) -> None:
        clean = self.audit()
        for edit in (("gateway", "Gateway"), ("down", "Down"), ("priority", "Priority"), ("loop", "Loop"),
                     ("period_ms,dead", "Period (ms),dead"), ("flow,device", "\ufeffflow,device"),
                     (",PT-1,", ",pt-1,")):
            with self.subTest(edit):
                self.assertEqual(self.audit(edit), clean)

    def test_another_separator_is_refused(self) -> None:
        self.assertIn("with commas between", self.audit((",", ";"), status=2))
