import csv
import os
import signal
import socket
import time
from datetime import datetime, timedelta, timezone

from live_plant import FLOWS, GATEWAYS, LiveTest, children_of, eventually


class Service(LiveTest):
    def test_clients_read_and_command_and_history_outlasts_faults_and_edits(self) -> None:
        self.assertIn("no such plant is running", self.punctual("watch", status=2))
        run = self.start("run", self.plant)
        seen = eventually(lambda: self.readings("PT-2.PV"))
        self.assertTrue(all(25 <= reading["value"] <= 75 and reading["age_ms"] <= 500 for reading in seen))
        self.assertIn("running already", self.punctual("run", self.plant, status=2))
        self.assertIn('did you mean "PV-1.OUT"', self.punctual("send", "PV-1.OUX", "1", status=2))
        self.assertIn("not a number", self.punctual("send", "PV-1.OUT", "1,5", status=2))
        eventually(lambda: "confirmed" in self.attempt("send", self.plant, "PV-1.OUT", "-42.5")[0].values())

        gateway = children_of(run)["GW-1"]
        os.kill(gateway, signal.SIGKILL)
        eventually(lambda: children_of(run).get("GW-1", gateway) != gateway)
        self.assertIn("acknowledged", self.finish(run, interrupt=True))

        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-1.PV,PT-1,up,200,500,0.9\n", ""))
        self.start("run", self.plant)
        kept = eventually(lambda: self.attempt("history", "PT-2.PV", "--from", "10m"))
        serials = [row["serial"] for row in kept]
        self.assertEqual(serials, sorted(set(serials)))
        payloads = {row["serial"]: row["payload"] for row in kept}
        self.assertEqual([payloads.get(row["serial"]) for row in seen], [row["payload"] for row in seen])
        command = eventually(lambda: self.attempt("history", "--kind=commands", "PV-1.OUT"))[-1]
        self.assertEqual((command["value"], command["outcome"], command["issuer"]), (-42.5, "confirmed", "operator"))
        self.assertIn("neither a UTC time", self.punctual("history", "PT-2.PV", "--to", "2027-02-30", status=2))

    def test_an_incident_is_read_by_loop_device_and_local_time(self) -> None:
        (self.plant / "flows.csv").write_text(FLOWS.replace(",q\n", ",q,loop\n").replace("0.9\n", "0.9,PIC-1\n")
                                              .replace("PIC-1\n", "\n", 2))
        self.start("run", self.plant)
        eventually(self.readings)
        self.changes_of_state(self.start_controller())
        self.assertEqual({row["flow"] for row in eventually(lambda: self.readings("pic-1"))}, {"PT-3.PV"})
        table = list(csv.DictReader(self.punctual("history", "PIC-1", "PT-1").splitlines()))
        self.assertEqual({(row["flow"], row["issuer"]) for row in table} - {("PV-1.OUT", "watchdog")},
                         {("PT-1.PV", ""), ("PT-3.PV", ""), ("PV-1.OUT", "operator")})

        changes = self.attempt("history", "--kind", "status")
        self.assertEqual(len({row["flow"] for row in changes}), 4)
        self.assertEqual([row["time"] for row in changes], sorted(row["time"] for row in changes))

        readings = self.attempt("history", "PT-1.PV")
        self.assertTrue(all(len(str(row["value"])) <= 10 for row in readings))
        between = datetime.fromisoformat(readings[4]["time"]) + timedelta(milliseconds=1)
        for hours in 5.5, -8:
            local = between.astimezone(timezone(timedelta(hours=hours))).isoformat()
            self.assertEqual(self.attempt("history", "PT-1.PV", "--to", local), readings[:5])
        self.assertIn('did you mean "PIC-1"', self.punctual("history", "PIC-2", status=2))
        self.assertIn("named has commands", self.punctual("history", "PT-1", "--kind", "commands", status=2))

    def test_single_commands_in_a_row_are_all_confirmed(self) -> None:
        self.start("run", self.plant)
        eventually(self.readings)
        eventually(lambda: "not_sent" not in self.attempt("send", "PV-1.OUT", "0")[0].values())
        outcomes = [self.attempt("send", "PV-1.OUT", str(value))[0]["outcome"] for value in range(8)]
        self.assertEqual(outcomes, ["confirmed"] * 8)

    def test_a_reader_may_not_command_and_a_revoked_one_may_not_read(self) -> None:
        self.start("run", self.plant)
        eventually(self.readings)
        access = "--access", self.punctual("credential", "historian").strip()
        eventually(lambda: self.readings(*access))
        self.assertIn("may not command", self.punctual("send", *access, "PV-1.OUT", "1", status=2))
        self.punctual("credential", "historian", "--revoke")
        eventually(lambda: self.is_turned_away("has been revoked", *access))
        self.assertIn("has been revoked", self.punctual("watch", "--for", "1", *access, status=3))
        eventually(self.readings)

    def test_a_state_folder_never_costs_the_user_a_file(self) -> None:
        notes = self.scratch / "scratch/notes.txt"
        notes.parent.mkdir()
        notes.write_text("mine")
        self.scenario.write_text("duration_s = 4")
        self.assertIn("would be overwritten", self.punctual("run", self.plant, self.scenario, "--state", ".", status=2))
        self.assertEqual(notes.read_text(), "mine")

    def test_history_is_whole_after_the_plant_is_stopped_and_started(self) -> None:
        run = self.start("run", self.plant)
        eventually(self.readings)
        self.finish(run, interrupt=True)
        self.start("run", self.plant)
        eventually(self.readings)
        self.assertIn("serial", self.punctual("history", "PT-2.PV"))

    def test_history_waits_for_gateways_that_are_slower_to_answer_than_the_first(self) -> None:
        run = self.start("run", self.plant)
        eventually(self.readings)
        slower = [children_of(run)[name] for name in GATEWAYS[1:]]
        for gateway in slower:
            os.kill(gateway, signal.SIGSTOP)
        history = self.start("history", "PT-2.PV")
        time.sleep(0.2)
        for gateway in slower:
            os.kill(gateway, signal.SIGCONT)
        self.assertIn("serial", self.finish(history))

    def test_a_port_in_use_ends_the_run_at_once(self) -> None:
        taken = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        error = self.punctual("run", self.plant, "--metrics", str(taken.getsockname()[1]), status=3)
        self.assertIn("cannot serve metrics", error)
