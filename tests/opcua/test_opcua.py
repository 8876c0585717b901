"""`punctual opcua`, through npm's node-opcua-client."""
import os
import shutil
import signal
import socket
import subprocess
import time
from contextlib import closing, suppress
from datetime import datetime
from pathlib import Path
from typing import Any

from live_complex import ComplexTest
from live_plant import DEVICES, ServingTest, children_of, eventually
from opcua_client import PACKAGES, PYTHON, Client

FLOWS = """flow,device,direction,period_ms,deadline_ms,q,loop,min,max,units,values,payload_bytes,fail_safe_value
PT-1.PV,PT-1,up,200,500,0.9,PIC-1,0,10,bar,,,
PT-2.PV,PT-2,up,200,500,0.9,,,,,flow:float[kg/h] empty:bool,8,
PT-3.PV,PT-3,up,200,500,0.9,,,,,,,
PV-1.OUT,PV-1,down,250,500,0.9,PIC-1,0,100,%,,,0
PV-1.TWO,PV-1,down,250,500,0.9,,,,,speed:int16 run:bool,8,
"""
SENT = "GoodCompletesAsynchronously"


def connects(client: Client, port: int) -> bool:
    with suppress(ConnectionError):
        client.connect(port)
        return True
    return False


def is_shut_out(client: Client) -> bool:
    with suppress(ConnectionError):
        return not client("read", node="PT-1.PV")
    return True


class WithoutAsyncua(ServingTest):
    def test_the_command_says_what_to_install(self) -> None:
        state = self.provision()
        self.call("/usr/bin/python3", "-m", "venv", "--without-pip", "bare")
        said = self.punctual("opcua", "--state", state, "--python", "bare/bin/python", status=3)
        self.assertIn("conda-forge python=3.11 'asyncua=2.1.*'", said)
        self.assertIn("No such file", self.punctual("opcua", "--state", state, "--python", "none", status=2))


class ServerTest(ServingTest):
    def setUp(self) -> None:
        if not (PACKAGES / "installed").exists():
            why = "tools/install-opcua has not installed asyncua and node-opcua-client"
            self.fail(why) if os.environ.get("PUNCTUAL_NO_SKIPS") else self.skipTest(why)
        super().setUp()
        (self.plant / "flows.csv").write_text(FLOWS)
        self.folder = self.scratch / "opcua"
        self.port = self.free_port()

    def serve(self, *options: str) -> subprocess.Popen[str]:
        server = self.start("opcua", "--python", PYTHON, "--folder", self.folder, "--listen", str(self.port), *options)

        def listens() -> bool:
            with suppress(ConnectionRefusedError), socket.create_connection(("127.0.0.1", self.port)):
                return True
            return False

        eventually(listens)
        return server

    def stranger(self, name: str) -> Client:
        client: Client = self.enterContext(closing(Client(self.scratch / f"{name}'s certificates")))
        self.assertRaisesRegex(ConnectionError, "BadCertificateUntrusted", client.connect, self.port)
        return client

    def caller(self, name: str, *rights: str, plant: tuple[Path, ...] = ()) -> Client:
        """One that the operator has let in, with a credential if it has any rights."""
        client = self.stranger(name)
        to = self.folder / "trusted" / f"{name}.pem"
        if rights:
            made = self.punctual("credential", *plant, name, *rights).strip()
            to = Path(shutil.copytree(made, to.with_suffix("")))
        client.give_certificate(to)
        client.connect(self.port)
        return client

    def await_status(self, client: Client, node: str, status: str) -> dict[str, Any]:
        return eventually(lambda: seen if (seen := client("read", node=node))["status"] == status else None)

    def commands(self) -> list[tuple[str, str, float]]:
        return [(row["flow"], row["issuer"], row["value"]) for row in self.attempt("history", "--kind", "commands")]

    def refusals(self) -> str:
        rows = self.attempt("history", "--kind", "audit")
        return "\n".join(f"{row['who']}: {row['detail']}" for row in rows if row["event"] == "refusal")


class OpcUa(ServerTest):
    def test_flows_are_served_by_loop_through_a_gateways_death_and_a_change_of_the_lists(self) -> None:
        run = self.run_plant()
        self.serve()
        client = self.caller("hmi")
        self.assertEqual(client("browse", node="#"),
                         ["PIC-1", "PT-2.PV", "PT-2.PV/empty", "PT-3.PV", "PV-1.TWO", "PV-1.TWO/run"])
        self.assertEqual(client("browse", node="#/PIC-1"), ["PT-1.PV", "PV-1.OUT"])
        self.assertEqual(client("read", node="PT-1.PV#EURange")["value"], {"low": 0, "high": 10})
        self.assertEqual(client("read", node="PT-2.PV#EngineeringUnits")["value"]["displayName"], {"text": "kg/h"})
        self.assertEqual([client("read", node=f"PT-1.PV#{name}")["value"] for name in ("Deadline", "Q")], [500, 0.9])
        self.assertIsInstance(self.await_status(client, "PT-2.PV/empty", "Good")["value"], bool)
        self.await_status(client, "PT-1.PV", "Good")
        self.assertEqual(client("read", node="PT-1.PV#State")["value"], "admitted")

        client("subscribe", nodes=["PT-1.PV", "PT-3.PV"], queue=100, deadband=0)
        os.kill(children_of(run)["GW-1"], signal.SIGKILL)
        killed = time.time()
        eventually(lambda: float(self.await_status(client, "PT-1.PV", "Good")["time"]) > killed + 5)
        (self.plant / "devices.csv").write_text(DEVICES.replace("PT-3", "PT-4"))
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-3", "PT-4").replace("PIC-1,0,10,", "PIC-2,0,20,"))
        self.punctual("apply", self.plant)
        self.await_status(client, "PT-4.PV", "Good")
        self.assertEqual(client("browse", node="#/PIC-2"), ["PT-1.PV"])
        self.assertNotIn("PT-3.PV", client("browse", node="#"))
        self.assertEqual(client("read", node="PT-1.PV#EURange")["value"], {"low": 0, "high": 20})

        changes = client("changes")
        self.assertEqual([each["status"] for each in changes if each["node"] == "PT-3.PV"][-1], "BadNodeIdUnknown")
        good = [each for each in changes if each["node"] == "PT-1.PV" and each["status"] == "Good"]
        self.assertGreater(good[-1]["time"], time.time() - 5)
        stored = {round(row["value"], 3) for row in self.attempt("history", "PT-1.PV")}
        for each in good:
            self.assertAlmostEqual(min(abs(each["value"] - value) for value in stored), 0, 2)

    def test_no_deadband_hides_that_a_value_has_grown_old(self) -> None:
        run = self.run_plant()
        self.serve()
        client = self.caller("hmi")
        self.await_status(client, "PT-1.PV", "Good")
        client("subscribe", nodes=["PT-1.PV"], queue=10, deadband=1000)
        self.finish(run, interrupt=True)
        self.assertIsNone(self.await_status(client, "PT-1.PV", "BadNoCommunication")["value"])
        statuses: list[str] = []
        while "BadNoCommunication" not in statuses:
            statuses += eventually(lambda: [each["status"] for each in client("changes")])
        self.assertEqual(statuses[-2:], ["UncertainLastUsableValue", "BadNoCommunication"])

    def test_a_write_goes_under_its_callers_rights_and_one_that_is_refused_moves_nothing(self) -> None:
        self.run_plant()
        server = self.serve()
        hmi, dcs = self.caller("hmi"), self.caller("dcs", "--command")
        contractor = self.caller("ann", "--command", "--only", "PV-1.TWO")
        for client in hmi, contractor:
            self.assertEqual(client("write", values=[["PV-1.OUT", "Float", 1]]), ["BadUserAccessDenied"])
        refused = [["PV-1.OUT", "Float", 101], ["PT-1.PV", "Float", 1], ["PV-1.TWO", "Int16", 5], ["none", "Float", 1]]
        self.assertEqual(dcs("write", values=refused),
                         ["BadOutOfRange", "BadNotWritable", "BadWriteNotSupported", "BadNodeIdUnknown"])
        self.assertEqual(dcs("write", values=[["PV-1.OUT", "String", "1"]]), ["BadTypeMismatch"])

        self.assertEqual(dcs("write", values=[["PV-1.OUT", "Double", 42.5]]), [SENT])
        eventually(lambda: bool(hmi("read", node="PV-1.OUT")["value"] == 42.5))
        both = [["PV-1.TWO", "Int16", 5], ["PV-1.TWO/run", "Boolean", True]]
        self.assertEqual(contractor("write", values=both), [SENT, SENT])
        self.assertEqual(self.await_status(hmi, "PV-1.OUT", "UncertainSubstituteValue")["value"], 0)
        self.punctual("credential", "dcs", "--revoke")
        with suppress(ConnectionError):
            eventually(lambda: SENT not in dcs("write", values=[["PV-1.OUT", "Float", 3]]))
        eventually(lambda: is_shut_out(dcs))
        self.assertFalse(connects(dcs, self.port))
        shutil.copytree(self.punctual("credential", "dcs-2").strip(), self.folder / "trusted/dcs", dirs_exist_ok=True)
        eventually(lambda: connects(dcs, self.port))
        self.await_status(dcs, "PT-1.PV", "Good")
        self.finish(server, interrupt=True)
        self.assertEqual(self.commands(), [("PV-1.OUT", "dcs", 42.5), ("PV-1.TWO", "ann", 5)])
        self.assertIn("operator: hmi at 127.0.0.1 may not write through OPC UA", self.refusals())
        self.assertIn('ann: may not use "PV-1.OUT"', self.refusals())

    def test_a_write_takes_no_valve_from_a_controller_and_none_waits_out_a_stall(self) -> None:
        self.run_plant()
        server = self.serve()
        dcs = self.caller("dcs", "--take-over")
        controller = self.start_controller()
        self.assertEqual(dcs("write", values=[["PV-1.OUT", "Float", 1]]), ["BadResourceUnavailable"])
        self.finish(controller, interrupt=True)
        eventually(lambda: SENT in dcs("write", values=[["PV-1.OUT", "Float", 2]]))
        server.send_signal(signal.SIGSTOP)
        self.start("-c", f"sleep 2; kill -CONT {server.pid}", program=Path("sh"))
        self.assertNotEqual(dcs("write", values=[["PV-1.OUT", "Float", 3]]), [SENT])
        self.finish(server, interrupt=True)
        self.assertEqual([value for _, issuer, value in self.commands() if issuer == "dcs"], [2])

    def test_only_trusted_callers_connect_unless_reads_are_open(self) -> None:
        self.run_plant()
        server = self.serve()
        stranger = self.stranger("eve")
        self.assertEqual(len(list((self.folder / "rejected").iterdir())), 1)
        for mode in "None", "Sign":
            self.assertRaises(ConnectionError, stranger.connect, self.port, mode)
        eventually(lambda: "127.0.0.1 may not connect to OPC UA" in self.refusals())
        client = self.caller("hmi")
        (self.folder / "trusted/hmi.pem").unlink()
        eventually(lambda: is_shut_out(client))
        self.finish(server, interrupt=True)
        self.serve("--open-reads")
        stranger.connect(self.port, "None")
        self.await_status(stranger, "PT-1.PV", "Good")
        self.assertEqual(stranger("write", values=[["PV-1.OUT", "Float", 1]]), ["BadUserAccessDenied"])

    def test_history_is_the_gateways_in_pages_either_way(self) -> None:
        self.run_plant()
        self.serve()
        client = self.caller("historian")
        rows = eventually(lambda: found if len(found := self.attempt("history", "PT-1.PV")) > 40 else None)
        times = [datetime.fromisoformat(row["time"]).timestamp() for row in rows]
        start, end = (times[4] + times[5]) / 2, (times[29] + times[30]) / 2

        def places(first: float | None, last: float | None, count: int, bounds: bool = False) -> list[int]:
            answer = client("history", node="PT-1.PV", start=first, end=last, count=count, bounds=bounds)
            self.assertEqual(set(answer["statuses"]), {"Good"})
            found = [min((abs(at - row["time"]), place) for place, at in enumerate(times))[1] for row in answer["rows"]]
            for place, row in zip(found, answer["rows"]):
                self.assertAlmostEqual(row["value"], rows[place]["value"], 4)
                self.assertEqual(row["status"], {"good": "Good", "degraded": "Uncertain"}[rows[place]["quality"]])
            return found

        for count in 0, 7:
            self.assertEqual(places(start, end, count), list(range(5, 30)))
            self.assertEqual(places(end, start, count), list(range(29, 4, -1)))
            self.assertEqual(places(start, end, count, True), list(range(4, 31)))
            self.assertEqual(places(end, start, count, True), list(range(30, 3, -1)))
        self.assertEqual(places(start, None, 3), [5, 6, 7])
        self.assertEqual(places(None, end, 3), [29, 28, 27])
        long_ago = client("history", node="PT-1.PV", start=1e9, end=1e9 + 9, count=0, bounds=False)
        self.assertEqual(long_ago["statuses"], ["GoodNoData"])


class Complex(ServerTest, ComplexTest):
    def test_areas_are_folders_and_a_caller_writes_only_in_its_own(self) -> None:
        del os.environ["PUNCTUAL_STATE"]
        self.run_areas()
        self.serve("--access", self.punctual("credential", self.complex, "server").strip())
        dcs = self.caller("dcs", "--command", "south", plant=(self.complex,))
        self.assertCountEqual(dcs("browse", node="#"), ["north", "south", "east"])
        self.assertEqual(dcs("browse", node="#/north/LC-9"), ["LT-9.PV"])
        self.await_status(dcs, "north:LT-9.PV", "Good")
        both = [["south:PV-1.OUT", "Float", 1], ["north:PV-1.OUT", "Float", 1]]
        eventually(lambda: list(dcs("write", values=both)) == [SENT, "BadUserAccessDenied"])
        self.assertTrue(dcs("history", node="north:LT-9.PV", start=1e9, end=time.time(), count=0, bounds=False)["rows"])
