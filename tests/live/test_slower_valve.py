"""A valve is given a period that is longer than the watchdog in its device's file."""
import os
import shutil
import signal
import subprocess
from pathlib import Path

from known_issue import equal_to, expect_known_issue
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

    def test_known_issue_two_small_edits_outgrow_the_watchdog_unnoticed(self) -> None:
        (self.plant / "flows.csv").write_text(FAILING_SAFE.replace("down,250", "down,700"))
        self.punctual("apply", self.plant)
        (self.plant / "flows.csv").write_text(FAILING_SAFE.replace("down,250", "down,2000"))
        [outcome] = self.attempt("apply", self.plant)
        expect_known_issue(len(outcome["kept"]), right=equal_to(1), at_worst=equal_to(0))

    def test_known_issue_one_whose_trial_of_a_faster_period_is_undone_runs_on(self) -> None:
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
        trial.send_signal(signal.SIGINT)
        self.assertIn("stays as it was", trial.communicate()[0])
        self.punctual("watch", "PV-1.OUT", "--for", "12")
        expect_known_issue(self.trips() - self.trips_at_the_start, right=equal_to(0), at_worst=lambda trips: trips < 9)

    def test_known_issue_one_that_is_left_with_its_old_file_is_marked(self) -> None:
        self.run_valve_from(shutil.copytree(self.state / "devices", self.scratch / "elsewhere"))
        self.attempt("apply", self.plant)
        self.punctual("apply", self.plant, "--files-copied")
        eventually(lambda: self.trips() >= self.trips_at_the_start + 3)
        seen = self.attempt("watch", "PV-1.OUT", "--for", "2")
        states = [line["state"] for line in seen if line["event"] == "status"]
        expect_known_issue(states[-1], right=equal_to("degraded"), at_worst=equal_to("admitted"))

    def test_one_on_another_machine_keeps_its_pace_until_it_has_its_file(self) -> None:
        elsewhere: Path = shutil.copytree(self.state / "devices", self.scratch / "elsewhere")
        self.run_valve_from(elsewhere)
        for _ in range(2):
            self.assertIn("--files-copied", str(self.attempt("apply", self.plant)))
        shutil.copy(self.state / "devices/PV-1.device", elsewhere)
        self.punctual("watch", "PV-1.OUT", "--for", "3")
        self.punctual("apply", self.plant, "--files-copied")
        self.assert_slowed_without_a_trip()
