"""Clients' rights, and the audit trail that the gateways keep of them."""
import os
import shutil
import signal
import socket
import time
from pathlib import Path

from known_issue import equal_to, expect_known_issue
from live_plant import FLOWS, ServingTest, children_of, eventually
from test_modbus import WRITES, write_request

LOOPS = """flow,device,direction,period_ms,deadline_ms,q,loop,max
PT-1.PV,PT-1,up,200,500,0.9,PIC-1,
PT-2.PV,PT-2,up,200,500,0.9,,
PT-3.PV,PT-3,up,200,500,0.9,,
PV-1.OUT,PV-1,down,250,500,0.9,PIC-1,100
"""


class Audit(ServingTest):
    def client(self, *words: str) -> tuple[str, str]:
        return "--access", self.punctual("credential", *words).strip()

    def trail(self, event: str) -> list[tuple[str, str]]:
        rows = self.attempt("history", "--kind", "audit")
        return [(row["who"].partition(" ")[0], row["detail"]) for row in rows if row["event"] == event]

    def test_each_right_is_its_own_and_every_try_is_recorded(self) -> None:
        self.run_plant()
        self.start_controller()
        ann, bob, hmi = self.client("ann", "--command"), self.client("bob", "--take-over"), self.client("hmi")
        self.assertIn("may not command", self.punctual("send", *hmi, "PV-1.OUT", "1", status=2))
        self.assertEqual(self.attempt("send", *ann, "PV-1.OUT", "1", "--wait", "2")[0]["outcome"], "not_sent")
        self.assertIn("may not take", self.punctual("send", *ann, "PV-1.OUT", "1", "--take-over", status=2))
        self.assertIn("confirmed", self.punctual("send", *bob, "PV-1.OUT", "1", "--take-over"))
        self.assertIn("may not change", self.punctual("apply", self.plant, *bob, status=2))
        self.assertEqual(self.trail("refusal"), [("hmi", "may not command valves"), ("ann", "may not take valves over"),
                                                 ("bob", "may not change the plant")])
        self.assertEqual(self.trail("takeover"), [("bob", "PV-1.OUT from operator")])
        self.assertIn(("administrator", "bob: read, command, take over"), self.trail("issue"))

    def test_a_contractor_has_one_loop_for_a_while_and_renewal_keeps_it_so(self) -> None:
        (self.plant / "flows.csv").write_text(LOOPS)
        self.run_plant()
        self.assertIn("did you mean", self.punctual("credential", "ann", "--only", "PIC-2", status=2))
        self.assertIn("has passed", self.punctual("credential", "ann", "--until", "2020-01-01", status=2))
        ann = self.client("ann", "--command", "--only", "pic-1", "--until", "30d")
        rights = self.punctual("credential", "--list")
        self.assertRegex(rights, "ann: read, command; only PIC-1; until 20.*\noperator: read, command, take over, conf")
        self.punctual("renew", "certificates")
        self.assertEqual(self.punctual("credential", "--list"), rights)
        self.assertEqual(len(self.trail("renewal")), 3)

        self.assertEqual({line["flow"] for line in eventually(lambda: self.readings(*ann))}, {"PT-1.PV"})
        self.assertIn("confirmed", self.punctual("send", *ann, "PV-1.OUT", "1"))
        self.assertEqual({row["flow"] for row in self.attempt("history", *ann)}, {"PT-1.PV", "PV-1.OUT"})
        self.assertIn("may not read", self.punctual("history", *ann, "--kind", "audit", status=2))
        (self.plant / "flows.csv").write_text(LOOPS.replace("PIC-1,100", "PIC-2,50"))
        self.punctual("apply", self.plant)
        self.assertIn("may use only PIC-1", self.punctual("send", *ann, "PV-1.OUT", "1", status=2))
        self.assertIn(("ann", 'may not use "PV-1.OUT"'), self.trail("refusal"))
        self.assertEqual(self.trail("change"),
                         [("administrator", "version 2: ~ flow PV-1.OUT: loop PIC-1 -> PIC-2, max 100 -> 50")])

        brief = self.client("brief", "--until", "1s")
        time.sleep(2)
        self.assertIn("credential ended at", self.punctual("watch", *brief, "--for", "1", status=3))

    def test_a_revocation_is_logged_and_outlasts_any_one_disk(self) -> None:
        run = self.run_plant("--without", "GW-1")
        gateway = self.start("-c", 'exec "$PUNCTUAL" gateway "$0" 2>&1', self.state / "gateways/GW-1",
                             program=Path("sh"))
        eventually((self.state / "gateways/GW-1/restart.outcome").exists)
        ann = self.client("ann")
        self.punctual("credential", "ann", "--revoke")
        self.punctual("watch", *ann, "--for", "1", status=3)
        self.assertRegex(self.finish(gateway, interrupt=True), "audit: 20.*Z refusal, ann: turned away: .* revoked")
        os.kill(children_of(run)["GW-2"], signal.SIGKILL)
        self.finish(run, interrupt=True)
        shutil.rmtree(self.state / "gateways/GW-2/disk")
        self.run_plant()
        self.assertIn("ann", [name for _, name in self.trail("revocation")])

    def test_what_is_done_to_a_stopped_plant_is_recorded_at_its_start(self) -> None:
        (self.plant / "flows.csv").write_text(LOOPS)
        self.finish(self.run_plant(), interrupt=True)
        self.punctual("backup", "saved")
        self.punctual("renew", "authority", "--stolen", "--watch", "1", status=1)
        (self.plant / "flows.csv").write_text(LOOPS.replace(",100", ",200"))
        self.run_plant()
        eventually(lambda: len(self.trail("backup")) == len(self.trail("renewal")) == 3)
        self.assertEqual(len(eventually(lambda: [row for row in self.trail("change") if "100 -> 200" in row[1]])), 1)

    def test_known_issue_watch_is_refused_a_flow_with_no_entry(self) -> None:
        (self.plant / "flows.csv").write_text(LOOPS)
        self.run_plant()
        ann = self.client("ann", "--command", "--only", "PIC-1")
        self.punctual("watch", *ann, "PT-2.PV", "--for", "1", status=2)
        self.punctual("send", *ann, "PT-3.PV", "1", status=2)
        eventually(lambda: self.trail("refusal"))
        expect_known_issue(len(self.trail("refusal")), right=equal_to(2), at_worst=equal_to(1))

    def test_a_call_without_a_certificate_is_recorded(self) -> None:
        self.run_plant()
        host, port = (self.state / "addresses.toml").read_text().split('"GW-1" = "')[1].split('"')[0].split(":")
        with socket.create_connection((host, int(port))) as caller:
            caller.sendall(b"GET / HTTP/1.0\r\n\r\n")
            self.assertEqual(eventually(lambda: self.trail("refusal")),
                             [("unknown", "a call from 127.0.0.1: http request")])

    def test_modbus_takes_writes_only_from_its_list_and_history_names_the_caller(self) -> None:
        self.run_plant()
        port = self.free_port()
        self.assertIn("--write-from", self.punctual("modbus", "--listen", f"0.0.0.0:{port}", *WRITES, status=2))
        self.assertIn("neither", self.punctual("modbus", *WRITES, "--write-from", "127.0.0.1/33", status=2))
        server = self.start("modbus", *self.client("bridge", "--command"), "--listen", str(port), *WRITES,
                            "--write-from", "127.0.0.2/31")

        def is_taken_from(address: str) -> bool:
            try:
                with socket.create_connection(("127.0.0.1", port), source_address=(address, 0)) as master:
                    master.sendall(write_request(4 * (FLOWS.count("\n") - 2), 7))
                    return master.recv(99)[7] == 16
            except ConnectionRefusedError:
                return False

        eventually(lambda: is_taken_from("127.0.0.3"))
        self.assertFalse(is_taken_from("127.0.0.4"))
        self.finish(server, interrupt=True)
        self.assertEqual({row["issuer"] for row in self.attempt("history", "PV-1.OUT", "--kind", "commands")},
                         {"bridge for 127.0.0.3"})
        self.assertEqual(self.trail("refusal"), [("bridge", "127.0.0.4 may not write through this Modbus server")])
