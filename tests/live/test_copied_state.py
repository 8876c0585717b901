"""Neither a state folder nor a copy of one is trusted over the plant."""
import os
import shutil
from pathlib import Path
from unittest import mock

from live_plant import eventually
from spread_plant import SpreadTest, takes_calls


class CopiedState(SpreadTest):
    def device_file(self) -> bytes:
        return (self.state / "devices/PT-1.device").read_bytes()

    def test_a_renewal_on_a_copy_leaves_the_original_its_keys(self) -> None:
        self.finish(self.run_plant(), interrupt=True)
        own = self.device_file()
        copy = shutil.copytree(self.state, self.scratch / "copy", ignore=shutil.ignore_patterns("*.sock"))
        (copy / "drill").touch()
        rehearsal = self.start("run", self.plant, "--state", copy)
        eventually(lambda: self.readings("--state", copy))
        self.punctual("renew", "plant-key", "--state", copy)
        self.punctual("renew", "authority", "--state", copy)
        self.finish(rehearsal, interrupt=True)
        self.run_plant()
        eventually(self.readings)
        self.assertEqual(self.device_file(), own)

    def test_a_backup_from_before_a_renewal_issues_a_valid_credential(self) -> None:
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        with mock.patch.dict(os.environ, LD_PRELOAD=str(library), FAKETIME="-800d", FAKETIME_DONT_FAKE_MONOTONIC="1"):
            self.provision()
        self.spread()
        self.back_up()
        self.punctual("renew", "certificates")
        self.assertTrue(takes_calls("GW-1", self.state / "clients/operator"))
        self.restore()
        self.punctual("credential", "historian")
        self.assertTrue(takes_calls("GW-1", self.state / "clients/historian"))
        self.punctual("provision", self.plant, "--addresses=addresses.toml", "--state=state")
        self.assertTrue(takes_calls("GW-1", self.state / "clients/operator"))
