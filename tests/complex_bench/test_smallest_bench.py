"""The benchmark at its smallest. Its speed is not judged here, but a lost or wrong reading is."""
import json
import os
import re
import subprocess
import sys
from pathlib import Path

from ports import free_ports
from program import SOURCE, ProgramTest


class ShortRun(ProgramTest):
    def bench(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        program = Path(os.environ["PUNCTUAL_BUILD"]) / "bin/complex_bench"
        return subprocess.run([sys.executable, SOURCE / "tools/complex_bench.py", "--program", program, *arguments],
                              cwd=self.scratch, capture_output=True, text=True)

    def test_every_reading_is_on_two_disks_and_the_judge_would_see_one_that_is_not(self) -> None:
        done = self.bench("run", "run", "--areas=1", "--seconds=12", "--alarm-sensors=20", f"--port={free_ports(6)}")
        self.assertIn(done.returncode, (0, 1), done.stdout + done.stderr)
        handed_over = re.findall(r"([0-9,]+) readings were handed over: 0 are on no disk, 0 on only one", done.stdout)
        self.assertGreater(int(handed_over[0].replace(",", "")), 10_000)

        for file in sorted((self.scratch / "run/reports").glob("*.GW-*.json"))[1:]:
            report = json.loads(file.read_text())
            report["stored"][200] = []
            file.write_text(json.dumps(report))
        self.assertEqual(self.bench("judge", "run", "run/reports").returncode, 3)
