import json
import os
import sys

from program import SOURCE, ProgramTest


class AuditSites(ProgramTest):
    def audit(self, *arguments: str, program: str = os.environ["PUNCTUAL"], status: int = 0) -> str:
        return self.call(sys.executable, SOURCE / "tools/audit_sites.py", "--punctual", program, "--sites", "pilot",
                         "--json", "all.json", *arguments, status=status)

    def test_the_table_has_each_runs_own_figures_with_or_without_records(self) -> None:
        table = self.audit("--scenarios", "quiet", "alarm")
        self.assertEqual(self.audit("--scenarios", "quiet", "alarm", "--quick"), table)
        pilot = SOURCE / "plants/pilot"
        run = json.loads(self.punctual("sim", pilot, pilot / "scenarios/alarm.toml", "--json"))
        self.assertEqual(table.splitlines()[1].split(), [
            "pilot", "alarm", f"{run['promised_share']:.4f}", f"{run['by_priority']['0']:.4f}",
            str(run["loops_held"]), "of", "3"])
        self.assertEqual(table.splitlines()[-1], "2 of 2 runs kept every promise")

    def test_a_broken_promise_fails_the_whole(self) -> None:
        stand_in = self.scratch / "stand-in"
        verdict = {"broken": {"late": {"count": 1}}, "promised_share": 1, "by_priority": {},
                   "loops": 0, "loops_held": 0}
        stand_in.write_text(f"#!/bin/sh\necho '{json.dumps(verdict)}'; exit 1")
        stand_in.chmod(0o700)
        self.audit("--scenarios", "quiet", "--quick", program=str(stand_in), status=1)
        self.assertEqual(json.loads((self.scratch / "all.json").read_text()), {"pilot/quiet": verdict})

    def test_a_run_that_cannot_be_made_is_no_pass(self) -> None:
        self.audit("--scenarios", "quiet", "--seed=-7", status=2)
        self.assertIn("seed", json.loads((self.scratch / "all.json").read_text())["pilot/quiet"]["failed"])
        self.assertIn("none of these", self.audit("--scenarios", "absent", status=2))
