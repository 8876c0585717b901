"""A running plant whose state folder goes back, and changes that `apply` has to take back."""
import json
import os
import shutil
import signal
from pathlib import Path

from known_issue import expect_known_issue
from live_plant import DEVICES, FLOWS, GATEWAYS, ServingTest, eventually


class Lists(ServingTest):
    def edit(self, flows: str, devices: str = DEVICES) -> None:
        (self.plant / "devices.csv").write_text(devices)
        (self.plant / "flows.csv").write_text(flows)

    def add_sensors(self, *names: str) -> None:
        self.edit(FLOWS + "".join(f"{name}.PV,{name},up,200,500,0.9\n" for name in names),
                  DEVICES + "".join(f"{name},sensor,4,4\n" for name in names))

    def listed(self) -> str:
        """The flows and ranges in force. Empty while no gateway answers."""
        return self.start("modbus", "--map").communicate()[0]

    def test_gateways_follow_their_folders_and_apply_mends_a_backup_on_another_machine(self) -> None:
        state = self.provision()
        backup = shutil.copytree(state, self.scratch / "backup")
        site = self.scratch / "site"

        def copy_out() -> None:
            # A running `apply` may delete its own file during the copy. No gateway or device reads it.
            shutil.copytree(state, site, dirs_exist_ok=True, ignore=shutil.ignore_patterns("apply.rollout*"))

        def provision_again(*options: str) -> None:
            self.punctual("provision", self.plant, "--addresses", "addresses.toml", "--state", "state", *options)
            copy_out()

        def restore() -> None:
            shutil.rmtree(state)
            shutil.rmtree(self.scratch / "home", ignore_errors=True)
            shutil.copytree(backup, state)

        copy_out()
        # The air reads its own copy, since the lists are rewritten while it starts.
        self.start("air", shutil.copytree(self.plant, self.scratch / "as built"), "--folder", site / "air")
        gateways = [self.start("gateway", site / "gateways" / name) for name in GATEWAYS]
        self.add_sensors("PT-5")
        provision_again()
        eventually(lambda: "PT-5" in self.listed())
        file_of_pt_5 = (state / "devices/PT-5.device").read_bytes()

        restore()
        self.add_sensors("PT-3b", "PT-5")
        provision_again()
        self.assertEqual((state / "devices/PT-5.device").read_bytes(), file_of_pt_5)
        eventually(lambda: "PT-3b" in self.listed())

        restore()
        self.add_sensors("PT-4", "PT-5")
        for gateway in gateways:
            gateway.send_signal(signal.SIGSTOP)
        provision_again("--recover")
        for gateway in gateways:
            gateway.send_signal(signal.SIGCONT)
        self.start("devices", site / "devices", "PT-1", "PT-4")
        eventually(lambda: self.readings("PT-1.PV"))
        self.assertTrue(self.is_silent("PT-5.PV"))
        self.assertNotIn("PT-4", self.listed())

        apply = self.start("apply", self.plant, "--json")
        eventually(lambda: "PT-4" in self.listed())
        copy_out()
        eventually(lambda: self.readings("PT-4.PV"))
        self.assertTrue(self.is_silent("PT-5.PV"))
        apply.send_signal(signal.SIGINT)
        self.assertEqual(json.loads(apply.communicate()[0])["told"], list(GATEWAYS))

    def go_ahead_of_the_state(self) -> None:
        """Two changes that only the gateways know of, as after a controller's proposals."""
        files = [self.state / "numbering.json", *self.state.glob("gateways/*/gateway.setup")]
        backup = {file: file.read_bytes() for file in files}
        for deadline in "600", "700":
            self.edit(FLOWS.replace("PT-1,up,200,500", f"PT-1,up,200,{deadline}"))
            self.punctual("apply", self.plant)
        for file, content in backup.items():
            file.write_bytes(content)
        shutil.rmtree(self.scratch / "home/punctual/numbering")

    def test_a_restart_takes_the_files_though_the_gateways_are_versions_ahead(self) -> None:
        run = self.run_plant()
        self.go_ahead_of_the_state()
        self.finish(run, interrupt=True)
        self.add_sensors("PT-5")
        self.run_plant()
        eventually(lambda: "PT-5" in self.listed())

    def test_the_state_learns_the_version_from_a_refused_apply_and_without_its_operator(self) -> None:
        def version() -> int:
            return int(json.loads((self.state / "numbering.json").read_text())["directory"]["version"])

        site = shutil.copytree(self.provision(), self.scratch / "site")
        self.start("air", self.plant, "--folder", site / "air")
        for name in GATEWAYS:
            self.start("gateway", site / "gateways" / name)
        eventually(self.listed)
        self.go_ahead_of_the_state()
        behind = (self.state / "numbering.json").read_bytes()
        self.edit(FLOWS, DEVICES.replace("GW-3", "gw-3"))
        self.punctual("apply", self.plant, "--dry-run", status=2)
        self.assertEqual(version(), 1)
        self.punctual("apply", self.plant, status=2)
        self.assertEqual(version(), 3)

        (self.state / "numbering.json").write_bytes(behind)
        shutil.rmtree(self.scratch / "home/punctual/numbering")
        for name in GATEWAYS:
            (site / "gateways" / name / "revoked.txt").write_text("operator\n")
        eventually(lambda: sum(b"operator" in mark.read_bytes() for mark in site.glob("gateways/*/folder.mark")) == 3)
        self.edit(FLOWS.replace(",500,", ",2000,"))
        self.punctual("provision", self.plant, "--addresses", "addresses.toml", "--state", "state")
        self.assertEqual(version(), 4)

    def test_the_manuals_way_on_from_two_backups_keeps_a_device_revoked(self) -> None:
        site = shutil.copytree(self.provision(), self.scratch / "site")
        self.start("air", self.plant, "--folder", site / "air")
        gateways = [self.start("gateway", site / "gateways" / name) for name in GATEWAYS]
        eventually(self.listed)
        eventually(lambda: all((site / "gateways" / name / "folder.mark").exists() for name in GATEWAYS))
        for gateway in gateways:
            self.finish(gateway, interrupt=True)
        backup = shutil.copytree(site / "gateways", self.scratch / "backup")
        gateways = [self.start("gateway", site / "gateways" / name) for name in GATEWAYS]
        eventually(self.listed)
        self.edit(FLOWS.replace("PT-1.PV,PT-1,up,200,500,0.9\n", ""), DEVICES.replace("PT-1,sensor,5,5\n", ""))
        self.punctual("apply", self.plant)
        for gateway in gateways:
            gateway.kill()
            gateway.wait()
        for name in GATEWAYS[:2]:
            self.start("gateway", backup / name)
        self.start("gateway", self.state / "gateways/GW-3")
        self.start("devices", site / "devices", "PT-1", "PT-2")
        eventually(lambda: self.readings("PT-2.PV"))
        self.assertNotIn("PT-1.PV", self.listed())

    def test_a_removal_comes_at_once_and_a_row_that_is_not_proven_is_put_back_whole(self) -> None:
        self.run_plant("--without", "PT-3")
        flows = FLOWS.replace(",q\n", ",q,max\n").replace("PT-2.PV,PT-2,up,200,500,0.9\n", "")
        self.edit(flows.replace("PT-1,up,200,500,0.9", "PT-1,up,100,500,0.9,61.5"))
        for watch, begun in ("3600", lambda: "PT-2" not in self.listed()), ("6", lambda: "61.5" in self.listed()):
            apply = self.start("apply", self.plant, "--watch", watch, "--json")
            eventually(begun)
            apply.send_signal(signal.SIGINT)
            self.assertEqual([flow["flow"] for flow in json.loads(apply.communicate()[0])["kept"]], ["PT-1.PV"])
            self.assertNotIn("61.5", self.listed())

        self.edit(flows.replace("PT-3,up,200", "PT-3,up,100"))
        kept = self.attempt("apply", self.plant, "--watch", "6")[0]["kept"]
        self.assertEqual([flow["flow"] for flow in kept], ["PT-3.PV"])

        limits = self.state / "gateways/GW-1/headroom.toml"
        limits.touch()
        self.edit(flows, DEVICES.replace("GW-3", "gw-3"))
        self.punctual("apply", self.plant, status=2)
        self.assertTrue(limits.exists())

    def kill_a_trial(self, whole_machine: bool = True) -> None:
        self.edit(FLOWS.replace(",q\n", ",q,max\n").replace("PT-1,up,200,500,0.9", "PT-1,up,100,500,0.9,61.5"))
        apply = self.start("apply", self.plant, "--watch", "6")
        eventually(lambda: "61.5" in self.listed())
        if whole_machine:
            os.kill(int(Path(f"/proc/{apply.pid}/task/{apply.pid}/children").read_text()), signal.SIGKILL)
        apply.kill()
        apply.wait()

    def test_a_row_that_was_left_on_trial_is_not_taken_for_granted(self) -> None:
        self.run_plant("--without", "PT-1")
        self.kill_a_trial()
        again = self.attempt("apply", self.plant, "--watch", "6")[0]
        self.assertEqual([flow["flow"] for flow in again["kept"]], ["PT-1.PV"])
        self.assertNotIn("61.5", self.listed())
        self.assertFalse((self.state / "apply.trial").exists())

    def test_a_row_that_was_left_on_trial_is_not_taken_back_while_it_works(self) -> None:
        self.run_plant()
        self.kill_a_trial()
        self.edit((self.plant / "flows.csv").read_text().replace("PT-2.PV,PT-2,up,200,500,0.9\n", ""))
        apply = self.start("apply", self.plant, "--watch", "3600")
        eventually(lambda: "PT-2" not in self.listed())
        self.assertIn("61.5", self.listed())
        apply.send_signal(signal.SIGINT)
        apply.communicate()
        self.assertNotIn("61.5", self.listed())

    def test_a_stopped_trial_speaks_of_no_revoked_device(self) -> None:
        self.run_plant()
        self.edit((self.plant / "flows.csv").read_text().replace("PT-1,up,200", "PT-1,up,61.5"))
        apply = self.start("apply", self.plant, "--watch", "10")
        eventually(lambda: "61.5" in self.listed())
        apply.send_signal(signal.SIGINT)
        self.assertNotIn("revoked", apply.communicate()[0])

    def test_a_killed_trial_leaves_the_old_row(self) -> None:
        self.run_plant()
        self.kill_a_trial(whole_machine=False)
        eventually(lambda: not (self.state / "apply.trial").exists())
        self.assertNotIn("61.5", self.listed())
        self.assertIn("PT-1.PV", self.listed())

    def test_a_trial_that_a_power_cut_ends_leaves_the_old_row(self) -> None:
        run = self.run_plant()
        self.kill_a_trial()
        for _ in range(2):
            self.finish(run, interrupt=True)
            run = self.run_plant()
            self.assertNotIn("61.5", self.listed())
            self.assertFalse((self.state / "apply.trial").exists())
        self.punctual("apply", self.plant, "--watch", "6")
        self.assertIn("61.5", self.listed())

    def test_an_old_trial_undoes_no_later_edit(self) -> None:
        run = self.run_plant()
        self.kill_a_trial()
        self.finish(run, interrupt=True)
        (self.state / "apply.ungranted").unlink()
        edited = (self.plant / "flows.csv").read_text().replace("61.5", "40.5")
        self.edit(edited)
        self.run_plant()
        self.edit(edited.replace("PT-1,up,100,500", "PT-1,up,100,2"))
        self.punctual("apply", self.plant, "--watch", "6", status=1)
        self.assertIn("40.5", self.listed())

    def test_known_issue_a_trial_whose_machine_dies_beside_a_running_plant_leaves_the_old_row(self) -> None:
        self.run_plant()
        self.kill_a_trial()
        expect_known_issue(self.listed(), right=lambda rows: "61.5" not in rows,
                           at_worst=lambda rows: all(f"PT-{n}.PV" in rows for n in (1, 2, 3)))
