"""A write through OPC UA goes in time or not at all, whatever else the server is asked."""
import os
import signal
import time
from pathlib import Path

from live_complex import ComplexTest
from live_plant import children_of, eventually
from opcua_client import Client
from test_opcua import SENT, ServerTest


def write(value: float, valve: str = "PV-1.OUT") -> dict[str, object]:
    return {"do": "write", "values": [[valve, "Float", value]]}


def is_sent(client: Client, value: float, valve: str = "PV-1.OUT") -> bool:
    return bool(client("write", values=[[valve, "Float", value]]) == [SENT])


def has_unread_bytes(port: int) -> bool:
    """Whether the kernel holds any for a connection that was accepted at this port."""
    table = map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:])
    return any(local.endswith(f":{port:04X}") and state == "01" and not queues.endswith(":00000000")
               for _, local, _, state, queues, *_ in table)


class Writes(ServerTest):
    def test_a_writes_age_counts_from_its_arrival(self) -> None:
        self.run_plant()
        server = self.serve()
        dcs = self.caller("dcs", "--command")
        eventually(lambda: is_sent(dcs, 1))
        server.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, server.pid, os.WSTOPPED)  # Until then, a thread may still serve the write at once.
        dcs("begin", request=write(2))
        eventually(lambda: has_unread_bytes(self.port))
        time.sleep(0.3)
        server.send_signal(signal.SIGCONT)
        self.assertNotEqual(dcs("end"), [SENT])
        self.finish(server, interrupt=True)
        self.assertNotIn(2, [value for _, _, value in self.commands()])

    def test_a_caller_that_hangs_up_keeps_no_valve(self) -> None:
        self.run_plant()
        self.serve()
        dcs = self.caller("dcs", "--command")
        eventually(lambda: SENT in dcs(
            "write", values=[["PV-1.TWO", "Int16", 5], ["PV-1.TWO/run", "Boolean", True]]))
        controller = self.start_controller()
        dcs("begin", request=write(1))
        dcs.close()
        self.finish(controller, interrupt=True)
        self.punctual("send", "PV-1.OUT", "60", "--wait", "30")

    def test_writes_go_on_while_a_reader_keeps_the_server_busy(self) -> None:
        self.run_plant()
        self.serve()
        dcs, hmi = self.caller("dcs", "--command"), self.caller("hmi")
        eventually(lambda: is_sent(dcs, 1))
        hmi("begin", request={"do": "read_many", "node": "PT-1.PV", "count": 30_000, "times": 4})
        sent = 0
        while hmi("waits") and sent < 20:
            sent += is_sent(dcs, 2)
            time.sleep(0.02)
        self.assertEqual(sent, 20)


class Areas(ServerTest, ComplexTest):
    def test_a_write_does_not_wait_for_its_callers_request_to_a_lost_area(self) -> None:
        del os.environ["PUNCTUAL_STATE"]
        (self.complex / "complex.toml").write_text('name = "estuary"\n[areas]\nnorth = "north"\nsouth = "south"\n')
        north, _ = (self.start("run", self.complex / area) for area in ("north", "south"))
        for area in "north", "south":
            eventually(lambda: self.readings(self.complex / area))
        self.serve("--access", self.punctual("credential", self.complex, "server").strip())
        dcs = self.caller("dcs", "--command", "south", plant=(self.complex,))
        self.await_status(dcs, "north:LT-9.PV", "Good")
        eventually(lambda: is_sent(dcs, 1, "south:PV-1.OUT"))
        for name, process in children_of(north).items():
            if name.startswith("GW"):
                os.kill(process, signal.SIGSTOP)
                self.addCleanup(os.kill, process, signal.SIGCONT)
        dcs("begin", request={"do": "history", "node": "north:LT-9.PV", "start": 1e9, "end": 4e9, "count": 0,
                              "bounds": False})
        eventually(lambda: is_sent(dcs, 2, "south:PV-1.OUT"))
        self.assertTrue(dcs("waits"))
