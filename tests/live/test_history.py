"""History after changes of the plant, restored stores and dead controllers."""
import contextlib
import json
import os
import shutil
import signal
import sqlite3
import subprocess
from datetime import UTC, datetime, timedelta

from live_plant import DEVICES, FLOWS, GATEWAYS, ServingTest, eventually

LOOPS = """flow,device,direction,period_ms,deadline_ms,q,loop
PT-1.PV,PT-1,up,200,500,0.9,PIC-1
PT-2.PV,PT-2,up,200,500,0.9,PIC-1
PV-1.OUT,PV-1,down,250,500,0.9,PIC-1
"""


class History(ServingTest):
    def flows_in_history(self, *names: str) -> set[str]:
        return {row["flow"] for row in self.attempt("history", "--kind", "readings", *names)}

    def test_removed_and_renamed_flows_are_found_by_each_of_their_names(self) -> None:
        (self.plant / "flows.csv").write_text(LOOPS)
        run = self.run_plant()
        both = {"PT-1.PV", "PT-2.PV"}
        eventually(lambda: self.flows_in_history() == both)
        for name, text in ("devices.csv", DEVICES), ("flows.csv", LOOPS.replace("PT-2.PV", "PT-2.P")):
            (self.plant / name).write_text("".join(row for row in text.splitlines(True) if "PT-1" not in row))
        self.punctual("apply", self.plant)
        self.finish(run, interrupt=True)
        self.run_plant()
        self.assertEqual(self.flows_in_history("PT-1.PV", "PT-2.PV"), both)
        self.assertEqual(self.flows_in_history("PT-1"), {"PT-1.PV"})
        self.assertEqual(self.flows_in_history("PIC-1"), both | {"PT-2.P"})
        self.assertEqual(self.flows_in_history(), both | {"PT-2.P"})

    def test_a_loop_warns_of_a_flow_that_was_removed_with_no_note_of_its_loop(self) -> None:
        (self.plant / "flows.csv").write_text(LOOPS)
        run = self.run_plant()
        eventually(lambda: "PT-1.PV" in self.flows_in_history())
        self.finish(run, interrupt=True)
        # The state folder gets the lists that 0.3.0 would have made.
        (self.plant / "flows.csv").write_text("".join(row for row in LOOPS.splitlines(True) if "PT-1" not in row))
        self.provision()
        numbering = json.loads((self.state / "numbering.json").read_text())
        del numbering["last_rows"]
        (self.state / "numbering.json").write_text(json.dumps(numbering))
        # Nor did its stores keep the first lists, from which gateways would learn the loop.
        for gateway in GATEWAYS:
            with contextlib.closing(sqlite3.connect(self.state / "gateways" / gateway / "disk/store.sqlite")) as store:
                store.execute("DELETE FROM notes WHERE name = 'directory-first'")
                store.commit()
        shutil.rmtree(self.scratch / "home")
        self.run_plant()
        ask = [os.environ["PUNCTUAL"], "history", "PIC-1"]
        eventually(lambda: subprocess.run([*ask, "PT-1.PV"], capture_output=True).returncode == 0)
        done = subprocess.run(ask, capture_output=True, text=True)
        self.assertEqual(done.returncode, 1)
        self.assertIn("removed pt-1.pv", done.stderr.lower())
        self.punctual("history", "PIC-1", "--kind", "commands")

    def test_stores_that_are_put_back_into_their_folders_are_reported(self) -> None:
        run = self.run_plant()
        stores = {self.scratch / name: self.state / "gateways" / name / "disk/store.sqlite" for name in GATEWAYS}
        for backup, store in stores.items():
            with contextlib.closing(sqlite3.connect(store)) as old, contextlib.closing(sqlite3.connect(backup)) as to:
                old.backup(to)
        eventually(self.readings)
        self.finish(run, interrupt=True)
        for backup, store in stores.items():
            store.write_bytes(backup.read_bytes())
        self.run_plant()
        ask = [os.environ["PUNCTUAL"], "history"]
        eventually(lambda: "may have been only on" in subprocess.run(ask, capture_output=True, text=True).stderr)

    def test_a_client_that_has_restarted_shows_up_gateways_that_all_began_again(self) -> None:
        self.provision()
        shutil.copytree(self.state / "gateways", self.scratch / "first")
        self.start("air", self.plant, "--folder", self.state / "air")
        self.start("devices", self.state / "devices")
        gateways = [self.start("gateway", self.state / "gateways" / name) for name in GATEWAYS]
        eventually(self.readings)
        for gateway in gateways:
            self.finish(gateway, interrupt=True)
        for name in GATEWAYS:
            self.start("gateway", self.scratch / "first" / name)
        ask = [os.environ["PUNCTUAL"], "history"]
        eventually(lambda: "may have been only on" in subprocess.run(ask, capture_output=True, text=True).stderr)

    def test_a_client_that_has_seen_a_drill_is_no_witness_against_the_real_plant(self) -> None:
        copy = self.scratch / "copy"
        access = "--access", self.state / "clients/operator"
        run = self.run_plant()
        eventually(self.readings)
        self.finish(run, interrupt=True)
        shutil.copytree(self.state, copy, ignore=shutil.ignore_patterns("*.sock"))
        (copy / "drill").touch()
        (self.state / "clients/operator/drill").touch()
        run = self.start("run", self.plant, "--state", copy, "--addresses", self.state / "addresses.toml")
        eventually(lambda: self.readings(*access))
        (self.state / "clients/operator/drill").unlink()
        self.finish(run, interrupt=True)
        self.run_plant()
        eventually(self.readings)
        self.punctual("history")

    def test_the_gateways_write_that_a_controller_was_killed_while_cut_off(self) -> None:
        run = self.run_plant()
        controller = self.start_controller()
        assert controller.stdout
        # It sleeps while the gateways stop, so that none of them gets its marks.
        controller.send_signal(signal.SIGSTOP)
        cut = datetime.now(UTC)
        self.finish(run, interrupt=True)
        controller.send_signal(signal.SIGCONT)
        next(event for event in map(json.loads, controller.stdout) if event.get("state") == "degraded")
        controller.kill()
        self.run_plant()
        ask = "history", "--kind", "status", "--from", cut.isoformat()
        marks = [(flow.split(",")[0], "degraded") for flow in FLOWS.splitlines()[1:]]
        eventually(lambda: len(self.attempt(*ask)) >= len(marks))
        rows = self.attempt(*ask)
        self.assertCountEqual([(row["flow"], row["state"]) for row in rows], marks)
        for row in rows:
            self.assertIn("operator, has stopped or is cut off", row["reason"])
            self.assertLess(abs(datetime.fromisoformat(row["time"]) - cut), timedelta(seconds=2))
        self.assertEqual(list(self.state.glob("clients/*/*.unsent")), [])

    def test_a_short_lived_client_adds_no_row_to_the_gateways_history(self) -> None:
        self.run_plant()
        self.finish(self.start_controller(), interrupt=True)
        for value in "1", "2", "3":
            self.punctual("send", "PV-1.OUT", value)
        states = [row["state"] for row in self.attempt("history", "--kind", "gateways")]
        self.assertEqual(states, ["working"] * len(GATEWAYS))

    def test_a_client_that_has_served_another_plant_is_no_witness_against_this_one(self) -> None:
        bench = self.start("run", self.plant, "--state", self.scratch / "bench")
        folder = self.scratch / "bench/clients/operator"
        eventually(lambda: self.readings("--access", folder))
        self.finish(bench, interrupt=True)
        self.run_plant()
        for name in "credential.pem", "addresses.toml":
            shutil.copy(self.state / "clients/operator" / name, folder)
        eventually(lambda: self.readings("--access", folder))
        self.punctual("history")

    def test_each_command_of_a_killed_controller_that_moved_the_valve_has_one_row(self) -> None:
        self.run_plant()
        controller = self.start_controller()
        receipts = len(self.attempt("history", "--kind", "receipts"))
        while len(self.attempt("history", "--kind", "receipts")) == receipts:
            self.assertIsNone(controller.poll())
        controller.kill()
        moved = {row["serial"] for row in self.attempt("history", "--kind", "receipts")}
        eventually(lambda: moved <= {row["serial"] for row in self.attempt("history", "PV-1.OUT")}, patience_s=20)
        rows = self.attempt("history", "PV-1.OUT", "--kind", "commands")
        self.assertEqual(len({row["serial"] for row in rows}), len(rows))
        self.assertEqual(len({row["issuer"] for row in rows}), 1)
