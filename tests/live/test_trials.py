"""What `apply` makes of a flow goes by its controller, and not by the machine that `apply` runs on."""
import json
import os
import re
import select
import signal
import time
from pathlib import Path

from live_plant import DEVICES, FLOWS, ServingTest, eventually


class Trials(ServingTest):
    def test_a_deadline_that_the_controller_cannot_meet_is_taken_back(self) -> None:
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-1,up,200,500", "PT-1,up,200,2000"))
        self.run_plant()
        controller = self.start_controller()
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-1,up,200,500", "PT-1,up,200,150"))
        apply = self.start("apply", self.plant, "--watch", "12", "--json")
        while apply.poll() is None:
            controller.send_signal(signal.SIGSTOP)
            time.sleep(0.25)
            controller.send_signal(signal.SIGCONT)
            time.sleep(0.02)
        self.assertEqual([flow["flow"] for flow in json.loads(apply.communicate()[0])["kept"]], ["PT-1.PV"])

    def test_a_valve_whose_controller_is_away_as_the_watch_ends_keeps_its_row(self) -> None:
        self.run_plant()
        controller = self.start_controller()
        (self.plant / "flows.csv").write_text(re.sub(r"(down,\d+),\d+", r"\1,2", FLOWS))
        apply = self.start("apply", self.plant, "--watch", "12", "--json")
        eventually((self.state / "apply.ungranted").exists)
        time.sleep(6)  # Half of the watch.
        self.finish(controller, interrupt=True)
        self.assertEqual([flow["flow"] for flow in json.loads(apply.communicate()[0])["kept"]], ["PV-1.OUT"])

    def test_a_slow_state_folder_fails_no_trial(self) -> None:
        self.run_plant()
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-1,up,200,500", "PT-1,up,100,450"))
        slow = self.state / "clients/slow/addresses.toml"
        slow.parent.mkdir()
        os.mkfifo(slow)
        apply = self.start("apply", self.plant, "--watch", "6")
        with slow.open("w"):  # It opens once `apply` reads it, and holds `apply` until it is closed.
            time.sleep(3)
        self.finish(apply)

    def test_the_folder_of_a_leaver_is_set_aside_though_apply_was_killed_at_the_end(self) -> None:
        self.run_plant()
        (self.plant / "devices.csv").write_text(DEVICES.replace("GW-3,gateway,0,10\n", ""))
        self.punctual("apply", self.plant, "--watch", "6")
        folder = (self.state / "removed/GW-3.1").rename(self.state / "gateways/GW-3")
        eventually(lambda: self.punctual("apply", self.plant) and not folder.exists())

    def test_an_apply_that_is_cancelled_while_it_waits_for_another_changes_nothing(self) -> None:
        self.run_plant()
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-1,up,200", "PT-1,up,100"))
        first = self.start("apply", self.plant, "--watch", "6")
        eventually((self.state / "apply.trial").exists)
        (self.plant / "devices.csv").write_text(DEVICES.replace("GW-3,gateway,0,10", "GW-3,gateway,0,11"))
        second = self.start("apply", self.plant)
        copy = os.pidfd_open(int(eventually(Path(f"/proc/{second.pid}/task/{second.pid}/children").read_text)))
        self.addCleanup(os.close, copy)
        second.kill()
        self.finish(first)
        self.assertTrue(select.select([copy], [], [], 60)[0])
        self.assertIn("position", self.punctual("apply", self.plant, "--dry-run"))
