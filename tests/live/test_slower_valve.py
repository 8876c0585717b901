"""A valve is given a period that is longer than the watchdog in its device's file."""
import os
import shutil
import signal
import subprocess
from pathlib import Path

from live_plant import FLOWS, ServingTest, eventually

FAILING_SAFE = FLOWS.replace(",q\n", ",q,fail_safe_value\n").rstrip() + ",0\n"


class SlowerValve(ServingTest):
    def setUp(self) -> None:
        super().setUp()
        (self.plant / "flows.csv").write_text(FAILING_SAFE)
        self.run_plant("--without", "PV-1")

    def run_valve_from(self, folder: Path) -> None:
        self.log = self.scratch / "log"
        with self.log.open("w") as log:
            command = [os.environ["PUNCTUAL"], "devices", str(folder), "PV-1"]
            self.addCleanup(self.enterContext(subprocess.Popen(command, stdout=log, stderr=log)).kill)
        self.start_controller()
        self.trips_at_the_start = self.trips()
        (self.plant / "flows.csv").write_text(FAILING_SAFE.replace("down,250", "down,4000"))

    def trips(self) -> int:
        return self.log.read_text().count("has had no command")

    def assert_slowed_without_a_trip(self) -> None:
        def receipts() -> int:
            return len(self.attempt("history", "PV-1.OUT", "--kind", "receipts"))

        so_far = receipts()
        eventually(lambda: receipts() >= so_far + 3)
        self.assertEqual(self.attempt("apply", self.plant, "--dry-run")[0]["differences"], [])
        self.assertEqual(self.trips(), self.trips_at_the_start)

    def test_one_that_reads_the_state_folder_gets_its_watchdog_first(self) -> None:
        self.run_valve_from(self.state / "devices")
        self.punctual("apply", self.plant)
        self.assert_slowed_without_a_trip()

    def test_one_whose_row_is_refused_gets_its_old_watchdog_back(self) -> None:
        self.run_valve_from(self.state / "devices")
        (self.plant / "flows.csv").write_text(FAILING_SAFE.replace("down,250,500", "down,4000,2"))
        self.punctual("apply", self.plant, "--watch", "6", status=1)
        (self.plant / "flows.csv").write_text(FAILING_SAFE)
        self.assertEqual(self.attempt("apply", self.plant, "--dry-run")[0]["differences"], [])

    def test_two_small_edits_do_not_outgrow_the_watchdog(self) -> None:
        self.run_valve_from(shutil.copytree(self.state / "devices", self.scratch / "elsewhere"))
        (self.plant / "flows.csv").write_text(FAILING_SAFE.replace("down,250", "down,700"))
        self.punctual("apply", self.plant)
        (self.plant / "flows.csv").write_text(FAILING_SAFE.replace("down,250", "down,2000"))
        for options in "", "--files-copied":
            [outcome] = self.attempt("apply", self.plant, *options.split())
            self.assertEqual(len(outcome["kept"]), 1)

    def test_one_whose_trial_of_a_faster_period_is_undone_runs_on(self) -> None:
        self.undo_a_trial(signal.SIGINT)

    def test_one_whose_trial_of_a_faster_period_is_killed_runs_on(self) -> None:
        self.undo_a_trial(signal.SIGKILL)

    def undo_a_trial(self, by: signal.Signals) -> None:
        (self.plant / "flows.csv").write_text(FAILING_SAFE.replace("down,250", "down,4000"))
        self.attempt("apply", self.plant)
        self.punctual("apply", self.plant, "--files-copied")
        elsewhere: Path = shutil.copytree(self.state / "devices", self.scratch / "elsewhere")
        self.run_valve_from(elsewhere)
        (self.plant / "flows.csv").write_text(FAILING_SAFE)
        trial = self.start("apply", self.plant, "--watch", "10")
        file = self.state / "devices/PV-1.device"
        eventually(lambda: file.read_bytes() != (elsewhere / file.name).read_bytes())
        shutil.copy(file, elsewhere)
        trial.send_signal(by)
        self.assertEqual("stays as it was" in trial.communicate()[0], by == signal.SIGINT)
        self.punctual("watch", "PV-1.OUT", "--for", "12")
        self.assertIn("period_ms 4000 -> 250", self.punctual("apply", self.plant, "--dry-run"))
        self.assertEqual(self.trips(), self.trips_at_the_start)

    def test_one_that_passes_its_trial_of_a_faster_period_gets_the_shorter_watchdog(self) -> None:
        self.run_valve_from(self.state / "devices")
        (self.plant / "flows.csv").write_text(FAILING_SAFE.replace("down,250", "down,2000"))
        self.punctual("apply", self.plant)
        (self.plant / "flows.csv").write_text(FAILING_SAFE)
        self.punctual("apply", self.plant, "--watch", "6")
        self.assert_slowed_without_a_trip()

    def test_one_that_is_left_with_its_old_file_is_marked(self) -> None:
        elsewhere: Path = shutil.copytree(self.state / "devices", self.scratch / "elsewhere")
        old_file = shutil.copy(elsewhere / "PV-1.device", self.scratch)
        self.run_valve_from(elsewhere)
        self.attempt("apply", self.plant)
        shutil.copy(self.state / "devices/PV-1.device", elsewhere)
        self.punctual("apply", self.plant)
        shutil.copy(old_file, elsewhere)
        eventually(lambda: self.trips() >= self.trips_at_the_start + 3)
        seen = self.attempt("watch", "PV-1.OUT", "--for", "2")
        status = [line for line in seen if line["event"] == "status"][-1]
        self.assertEqual(status["state"], "degraded")
        self.assertIn("PV-1.device", status["reason"])

    def test_one_on_another_machine_keeps_its_pace_until_it_has_its_file(self) -> None:
        elsewhere: Path = shutil.copytree(self.state / "devices", self.scratch / "elsewhere")
        self.run_valve_from(elsewhere)
        for _ in range(2):
            self.assertIn("--files-copied", str(self.attempt("apply", self.plant)))
        shutil.copy(self.state / "devices/PV-1.device", elsewhere)
        self.punctual("watch", "PV-1.OUT", "--for", "3")
        self.punctual("apply", self.plant, "--files-copied")
        self.assert_slowed_without_a_trip()
