"""Gateways whose disks are full or damaged, and what `stored` lists."""
import contextlib
import os
import sqlite3
import subprocess
import time
from pathlib import Path

from live_plant import DEVICES, FLOWS, ServingTest, eventually


class Disks(ServingTest):
    def stored(self, gateway: str) -> set[str]:
        done = subprocess.run([os.environ["PUNCTUAL"], "stored", self.state / "gateways" / gateway],
                              capture_output=True, text=True)
        return set(done.stdout.splitlines()[1:])

    def test_a_gateway_on_a_full_disk_stores_and_restarts(self) -> None:
        if subprocess.run(["unshare", "-rm", "true"]).returncode != 0:
            self.skipTest("this user can't have mounts of its own")
        self.run_plant("--without", "GW-1")
        disk = self.scratch / "small"
        disk.mkdir()
        script = 'mount -t tmpfs -o size=16m none "$1" && cp -r "$2" "$1" && exec "$3" gateway "$1/GW-1" 2>&1'
        gateway = self.start("-rm", "sh", "-c", script, "sh", disk, self.state / "gateways/GW-1",
                             os.environ["PUNCTUAL"], program=Path("unshare"))
        seen_by_it = Path(f"/proc/{gateway.pid}/root{disk}")
        (disk / "GW-1").mkdir()
        eventually((seen_by_it / "GW-1/restart.outcome").exists)
        for _ in range(3):
            with contextlib.suppress(OSError), open(seen_by_it / "filler", "ab", buffering=0) as filler:
                while filler.write(bytes(4096)):
                    pass
            self.assertIn("kept its place", self.punctual("restart", seen_by_it / "GW-1"))
        self.assertIn("kept its place", log := self.finish(gateway, interrupt=True))
        self.assertNotRegex(log, "disk has failed|disk is full")

    def test_a_gateway_whose_log_is_on_a_full_disk_goes_on(self) -> None:
        state = self.provision()
        # It has no air and no peer yet, and tries to say so.
        self.start("-c", 'exec "$1" gateway "$2" >/dev/full 2>&1', "sh", os.environ["PUNCTUAL"],
                   state / "gateways/GW-1", program=Path("sh"))
        time.sleep(3)
        self.start("air", self.plant, "--folder", state / "air")
        self.start("gateway", state / "gateways/GW-2")
        self.start("devices", state / "devices")
        eventually(lambda: self.readings("--access", state / "clients/operator"), patience_s=30)

    def test_a_read_error_at_a_start_is_no_bad_input(self) -> None:
        credential = self.provision() / "gateways/GW-1/credential.pem"
        credential.unlink()
        self.punctual("gateway", credential.parent, status=2)
        credential.symlink_to("/proc/self/mem")  # Reading its start gives EIO.
        self.assertIn("credential.pem: Input/output error", self.punctual("gateway", credential.parent, status=3))

    def test_rows_on_zeroed_pages_come_back_from_the_peers_unasked(self) -> None:
        (self.plant / "flows.csv").write_text(FLOWS.replace("up,200", "up,40"))
        run = self.run_plant()
        eventually(lambda: len(self.stored("GW-1")) > 600)
        self.finish(run, interrupt=True)
        before = self.stored("GW-1")
        file = self.state / "gateways/GW-1/disk/store.sqlite"
        with contextlib.closing(sqlite3.connect(file)) as database:
            pages, = database.execute("PRAGMA page_count").fetchone()
            page_bytes, = database.execute("PRAGMA page_size").fetchone()
        with open(file, "r+b") as store:
            store.seek(pages * page_bytes - 3 * 4096)
            store.write(bytes(2 * 4096))
        self.assertIn("is damaged. The rest is listed", self.punctual("stored", file.parents[1], status=1))
        self.assertLess(self.stored("GW-1"), before)
        self.run_plant()
        eventually(lambda: self.stored("GW-1") > before)
        eventually(lambda: subprocess.run([os.environ["PUNCTUAL"], "stored", file.parents[1]],
                                          capture_output=True).returncode == 0)

    def test_stored_lists_the_rows_of_a_flow_that_has_been_removed(self) -> None:
        self.run_plant()
        eventually(lambda: self.readings("PT-1.PV"))
        for name, text in ("devices.csv", DEVICES), ("flows.csv", FLOWS):
            (self.plant / name).write_text("".join(row for row in text.splitlines(True) if "PT-1" not in row))
        self.punctual("apply", self.plant)
        self.assertIn("PT-1.PV", {row.split(",")[0] for row in self.stored("GW-2")})
