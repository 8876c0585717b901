"""History after changes of the plant, restored stores and dead controllers."""
import contextlib
import os
import sqlite3
import subprocess

from live_plant import DEVICES, GATEWAYS, ServingTest, eventually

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

    def test_each_command_of_a_killed_controller_that_moved_the_valve_has_one_row(self) -> None:
        self.run_plant()
        controller = self.start_controller()
        receipts = len(self.attempt("history", "--kind", "receipts"))
        while len(self.attempt("history", "--kind", "receipts")) == receipts:
            self.assertIsNone(controller.poll())
        controller.kill()
        moved = {row["serial"] for row in self.attempt("history", "--kind", "receipts")}
        eventually(lambda: moved <= {row["serial"] for row in self.attempt("history", "PV-1.OUT")}, patience_s=20)
        rows = self.attempt("history", "PV-1.OUT")
        self.assertEqual(len({row["serial"] for row in rows}), len(rows))
        self.assertEqual(len({row["issuer"] for row in rows}), 1)
