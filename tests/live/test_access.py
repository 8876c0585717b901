"""Who gets a place at a gateway, and who is turned away."""
import shutil
import signal
import time
from pathlib import Path

from live_plant import GATEWAYS, ServingTest, eventually


class Access(ServingTest):
    def commander(self, name: str) -> Path:
        """Its folder, as copied to a machine of its own."""
        return Path(shutil.copytree(self.punctual("credential", name, "--command").strip(), self.scratch / name))

    def assert_revoked(self, client: Path) -> None:
        self.assertIn("has been revoked", self.punctual("send", "--access", client, "PV-1.OUT", "1", status=3))

    def test_watchers_never_take_a_commanders_place(self) -> None:
        self.run_plant()
        watchers = [self.start("watch", "--status", "--json", "PT-1.PV") for _ in range(64)]
        for watcher in watchers:
            assert watcher.stdout
            watcher.stdout.readline()
        time.sleep(1)
        self.assertIn("64 clients that only read", self.punctual("watch", "--for", "1", status=3))
        self.assertIn("confirmed", self.punctual("send", "PV-1.OUT", "1"))
        for watcher in watchers:
            watcher.send_signal(signal.SIGSTOP)
        self.assertIn("confirmed", self.punctual("send", "PV-1.OUT", "2"))
        eventually(self.readings)

    def test_a_list_from_an_editor_at_one_gateway_revokes_at_all_and_for_good(self) -> None:
        run = self.run_plant()
        client = self.commander("dcs")
        listed = self.state / "gateways/GW-2/revoked.txt"
        listed.write_bytes("gone\r\nDCS \r\n".encode("utf-16"))
        eventually(lambda: self.is_turned_away("has been revoked", "--access", client))
        self.assert_revoked(client)
        self.finish(run, interrupt=True)
        listed.unlink()
        run = self.run_plant("--without", "GW-2")
        self.assert_revoked(client)
        self.finish(run, interrupt=True)
        for name in "GW-1", "GW-2":
            shutil.rmtree(self.state / "gateways" / name / "disk")
        self.run_plant()
        self.assert_revoked(client)

    def test_a_list_that_cannot_be_read_is_named_and_stops_no_gateway(self) -> None:
        run = self.run_plant("--without", "GW-1")
        folder = self.state / "gateways/GW-1"
        (folder / "revoked.txt").mkdir()
        gateway = self.start("-c", 'exec "$PUNCTUAL" gateway "$0" 2>&1', folder, program=Path("sh"))
        eventually((folder / "restart.outcome").exists)
        self.assertIn("revoked.txt", self.finish(gateway, interrupt=True))
        self.finish(run, interrupt=True)

    def test_a_state_folder_from_a_backup_keeps_a_later_revocation(self) -> None:
        run = self.run_plant()
        client = self.commander("dcs")
        self.finish(run, interrupt=True)
        backup = shutil.copytree(self.state, self.scratch / "backup", ignore=shutil.ignore_patterns("*.sock"))
        self.assertIn("Not yet revoked", self.punctual("credential", "dcs", "--revoke", status=1))
        for name in GATEWAYS:
            self.assertTrue((self.state / "gateways" / name / "revoked.txt").stat().st_mode & 0o004)
        shutil.rmtree(self.state)
        shutil.copytree(backup, self.state)
        self.run_plant()
        self.assert_revoked(client)

    def test_a_state_folder_from_a_backup_keeps_a_revocation_by_hand(self) -> None:
        run = self.run_plant()
        client = self.commander("dcs")
        backup = shutil.copytree(self.state, self.scratch / "backup", ignore=shutil.ignore_patterns("*.sock", "disk"))
        (self.state / "gateways/GW-2/revoked.txt").write_text("dcs  # has left\n")
        self.finish(run, interrupt=True)
        shutil.rmtree(self.state)
        shutil.copytree(backup, self.state)
        self.run_plant()
        self.assert_revoked(client)
