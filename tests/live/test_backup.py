"""`backup` of a running plant, and `restore` on empty machines or as a drill."""
import json
import os
import shutil
import subprocess
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

from live_plant import DEVICES, FLOWS, GATEWAYS, eventually
from spread_plant import SpreadTest


class Backups(SpreadTest):
    def history(self, until: str, *options: str | Path) -> list[dict[str, Any]] | None:
        """Readings, commands and the audit trail from before that time, or nothing if history warns."""
        rows = []
        for kind in "readings", "commands", "audit":
            done = subprocess.run([os.environ["PUNCTUAL"], "history", "--json", "--to", until, "--kind", kind,
                                   *options], capture_output=True, text=True)
            # Any row but a reading may have waited to be stored until the time that a restore has lost.
            if done.returncode and (kind == "readings" or "may have been stored then" not in done.stderr):
                return None
            rows += [json.loads(line) for line in done.stdout.splitlines()]
        # Two gateways that hear one reading date it a little differently.
        return [{key: value for key, value in row.items() if key not in ("time", "uncertainty_ms")} for row in rows]

    def make_a_past(self) -> tuple[str, list[dict[str, Any]], Path]:
        """Gives a time, the history before it, and the folder of a client that was revoked by then."""
        revoked = Path(shutil.copytree(self.punctual("credential", "ann").strip(), self.scratch / "ann"))
        self.punctual("credential", "ann", "--revoke")
        self.punctual("send", "PV-1.OUT", "7")
        until = datetime.now(UTC)
        eventually(lambda: datetime.now(UTC) > until + timedelta(seconds=4))
        rows = eventually(lambda: self.history(until.isoformat()))
        self.assertLessEqual({"revocation", "PV-1.OUT", "PT-1.PV"}, {row.get("flow", row.get("event")) for row in rows})
        return until.isoformat(), rows, revoked

    def lose_gateways(self) -> None:
        for gateway in self.gateways.values():
            gateway.kill()
            gateway.wait()
        shutil.rmtree(self.machine("gateways"))

    def start_restored_gateways(self) -> None:
        shutil.copytree(self.state / "gateways", self.machine("gateways"))
        for name in GATEWAYS:
            self.start_gateway(name)
        eventually(self.readings)

    def test_a_backup_marks_no_flow_and_brings_all_back_on_empty_machines(self) -> None:
        self.spread()
        until, rows, revoked = self.make_a_past()
        controller = self.start_controller()
        self.assertIn("3 of 3", self.punctual("backup", "saved"))
        self.assertEqual(self.changes_of_state(controller), set())
        self.assertIn("still runs", self.punctual("restore", "saved", "other", status=2))
        self.lose_gateways()
        for folder in self.state, self.plant, self.scratch / "home":
            shutil.rmtree(folder, ignore_errors=True)

        self.punctual("restore", "saved", self.plant, "--state", self.state)
        self.start_restored_gateways()
        self.assertEqual(eventually(lambda: self.history(until)), rows)
        self.assertIn("were lost, damaged, put back", self.punctual("history", status=1))
        self.assertIn("has been revoked", self.punctual("watch", "--access", revoked, status=3))
        self.assertIn("confirmed", self.punctual("send", "PV-1.OUT", "8"))
        eventually(lambda: "restore" in [row["event"] for row in self.attempt("history", "--kind", "audit")])
        eventually(lambda: not list(self.machine("gateways").glob("*/restored")))

    def test_a_state_folder_that_survives_brings_what_was_revoked_after_a_backup_of_two_gateways(self) -> None:
        self.spread()
        until, rows, _ = self.make_a_past()
        self.stop_gateways("GW-2")
        self.assertIn("lacks the store of GW-2", self.punctual("backup", "saved", status=1))
        later = self.punctual("credential", "bob").strip()
        self.punctual("credential", "bob", "--revoke")
        self.punctual("renew", "hop-key")
        (self.plant / "devices.csv").write_text(DEVICES.replace("PT-3,sensor,5,8\n", ""))
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-3.PV,PT-3,up,200,500,0.9\n", ""))
        self.attempt("apply", self.plant)
        self.lose_gateways()

        self.assertIn("still there", self.punctual("restore", "saved", "other", status=2))
        self.assertFalse((self.scratch / "other").exists())
        self.punctual("restore", "saved", self.plant, "--state", self.state)
        self.start_restored_gateways()
        self.assertIn("has been revoked", self.punctual("watch", "--access", later, status=3))
        self.assertIn("no flow", self.punctual("watch", "PT-3.PV", status=2))
        whole = eventually(lambda: self.history(until))
        self.assertCountEqual([row for row in whole if "event" in row or row["flow"] != "PT-3.PV"],
                              [row for row in rows if "event" in row or row["flow"] != "PT-3.PV"])

    def test_a_drill_has_the_history_and_leaves_the_real_plant_alone(self) -> None:
        self.run_plant()
        until, rows, _ = self.make_a_past()
        client = self.punctual("credential", "bob").strip()
        self.punctual("backup", "saved")
        drill = "--state", self.scratch / "drill"
        self.punctual("restore", "saved", self.scratch / "copy", "--drill", *drill)
        self.start("run", self.scratch / "copy", *drill)
        eventually(lambda: self.readings(*drill))
        self.assertEqual(eventually(lambda: self.history(until, *drill)), rows)
        self.punctual("credential", "bob", "--revoke", *drill)
        self.assertIn("confirmed", self.punctual("send", "PV-1.OUT", "8", *drill))
        self.assertNotIn("bob: revoked", self.punctual("credential", "--list"))
        self.assertTrue(self.readings("--access", client))
        self.assertEqual([row["value"] for row in self.attempt("history", "PV-1.OUT", "--kind", "commands")], [7])
        self.punctual("history")

    def test_a_backup_has_scenarios_a_trace_beside_the_plant_and_a_file_whose_name_is_not_utf_8(self) -> None:
        (self.scratch / "noise.txt").write_text("-98\n" * 1000)
        (self.plant / "plant.toml").write_text('[radio]\nnoise_trace = "../noise.txt"\n')
        (self.plant / "scenarios").mkdir()
        (self.plant / "scenarios/calm.toml").write_text("duration_s = 10\n")
        (self.plant / os.fsdecode(b"\xdcbersicht.txt")).write_text("a note")
        self.finish(self.run_plant(), interrupt=True)
        self.punctual("backup", "saved")
        (self.scratch / "noise.txt").unlink()
        self.punctual("restore", "saved", "copy", "--drill", "--state", "drill")
        self.assertEqual((self.scratch / "copy/%DCbersicht.txt").read_text(), "a note")
        self.assertTrue((self.scratch / "copy/scenarios/calm.toml").exists())

    def test_a_stopped_gateways_store_is_taken_if_its_folder_has_none(self) -> None:
        self.finish(self.run_plant(), interrupt=True)
        folder, moved = self.state / "gateways/GW-1", self.scratch / "moved"
        (folder / "disk").rename(moved)
        self.start("air", self.plant, "--folder", self.state / "air")
        gateway = self.start("gateway", folder, "--disk", moved)
        eventually((folder / "disk.note").exists)
        self.finish(gateway, interrupt=True)
        self.assertIn("3 of 3", self.punctual("backup", "saved"))

    def test_a_stopped_gateways_store_is_taken_from_where_it_last_ran(self) -> None:
        self.finish(self.run_plant(), interrupt=True)
        folder, moved = self.state / "gateways/GW-1", self.scratch / "moved"
        shutil.copytree(folder / "disk", moved)
        left = self.punctual("stored", folder)
        self.start("air", self.plant, "--folder", self.state / "air")
        self.start("devices", self.state / "devices")
        gateways = [self.start("gateway", self.state / "gateways" / name) for name in GATEWAYS if name != "GW-1"]
        gateways.append(self.start("gateway", folder, "--disk", moved))
        eventually(lambda: len(self.punctual("stored", folder, "--disk", moved)) > len(left))
        for gateway in gateways:
            self.finish(gateway, interrupt=True)
        self.assertIn("3 of 3", self.punctual("backup", "saved"))
        self.assertEqual(self.punctual("stored", self.scratch / "saved/state/gateways/GW-1"),
                         self.punctual("stored", folder, "--disk", moved))

    def test_a_stopped_plant_is_saved_and_no_damaged_backup_or_later_history_is_written_over(self) -> None:
        run = self.run_plant()
        until, rows, _ = self.make_a_past()
        self.finish(run, interrupt=True)
        self.assertIn("3 of 3", self.punctual("backup", "saved"))
        self.assertIn("there already", self.punctual("backup", "saved", status=2))
        self.assertEqual({path.stat().st_mode & 0o077 for path in (self.scratch / "saved").rglob("*")}, {0})
        restore = "restore", "saved", self.plant, "--state", self.state
        self.assertIn("may have later history", self.punctual(*restore, status=2))
        shutil.rmtree(self.state)
        store = self.scratch / "saved/state/gateways/GW-1/disk/store.sqlite"
        sound = store.read_bytes()
        store.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
        self.assertIn("not as it was saved", self.punctual(*restore, status=2))
        self.assertFalse(self.state.exists())
        store.write_bytes(sound)
        self.punctual(*restore)
        self.run_plant()
        self.assertEqual(eventually(lambda: self.history(until)), rows)
