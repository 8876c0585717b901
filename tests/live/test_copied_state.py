"""Open bugs in which a state folder, or a copy of one, is trusted over the plant."""
import os
import shutil
from pathlib import Path
from unittest import mock

from known_issue import equal_to, expect_known_issue
from live_plant import DEVICES, eventually
from spread_plant import SpreadTest, takes_calls


class CopiedState(SpreadTest):
    def device_file(self) -> bytes:
        return (self.state / "devices/PT-1.device").read_bytes()

    def set_channels(self, *channels: int) -> None:
        (self.plant / "plant.toml").write_text(f'name = "small"\n[radio]\nchannels = {list(channels)}\n')

    def test_known_issue_a_backup_provisions_the_channels_in_use(self) -> None:
        self.set_channels(11, 12, 13, 14)
        self.provision()
        former = self.device_file()
        self.back_up()
        self.set_channels(21, 22, 23, 24)
        self.spread()
        in_use = self.device_file()
        self.restore()
        self.punctual("provision", self.plant, "--addresses=addresses.toml", "--state=state")
        expect_known_issue(self.device_file(), right=equal_to(in_use), at_worst=equal_to(former))

    def test_known_issue_run_leaves_out_channels_that_apply_refused(self) -> None:
        self.set_channels(11, 12, 13, 14)
        run = self.run_plant()
        in_use = self.device_file()
        self.set_channels(21, 22, 23, 24)
        self.punctual("apply", self.plant, status=2)
        self.finish(run, interrupt=True)
        self.run_plant()
        expect_known_issue(self.device_file() == in_use, right=equal_to(True), at_worst=equal_to(False))

    def test_known_issue_an_old_client_finds_a_gateway_that_a_start_has_added(self) -> None:
        self.finish(self.run_plant(), interrupt=True)
        client = self.copy("clients/operator")
        (self.plant / "devices.csv").write_text(DEVICES + "GW-4,gateway,10,10\n")
        self.run_plant()

        def finds_it(*access: str | Path) -> bool:
            return any("GW-4" in event.values() and "working" in event.values()
                       for event in self.attempt("watch", "--for", "5", *access))

        eventually(finds_it)
        eventually(lambda: self.readings("--access", client))
        expect_known_issue(finds_it("--access", client), right=equal_to(True), at_worst=equal_to(False))

    def test_known_issue_a_renewal_on_a_copy_leaves_the_original_its_keys(self) -> None:
        self.finish(self.run_plant(), interrupt=True)
        own = self.device_file()
        copy = shutil.copytree(self.state, self.scratch / "copy", ignore=shutil.ignore_patterns("*.sock"))
        rehearsal = self.start("run", self.plant, "--state", copy)
        eventually(lambda: self.readings("--state", copy))
        self.punctual("renew", "plant-key", "--state", copy)
        self.finish(rehearsal, interrupt=True)
        self.run_plant()
        expect_known_issue(self.device_file() == own, right=equal_to(True), at_worst=equal_to(False))

    def test_known_issue_a_backup_from_before_a_renewal_issues_a_valid_credential(self) -> None:
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        with mock.patch.dict(os.environ, LD_PRELOAD=str(library), FAKETIME="-800d", FAKETIME_DONT_FAKE_MONOTONIC="1"):
            self.provision()
        self.spread()
        self.back_up()
        self.punctual("renew", "certificates")
        self.assertTrue(takes_calls("GW-1", self.state / "clients/operator"))
        self.restore()
        self.punctual("credential", "historian")
        expect_known_issue(takes_calls("GW-1", self.state / "clients/historian"),
                           right=equal_to(True), at_worst=equal_to(False))
