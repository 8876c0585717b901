"""No subscriber of `punctual opcua` loses readings in silence, or takes the server with it."""
import os
import socket
import struct
import time
from contextlib import suppress
from pathlib import Path

from live_plant import eventually
from opcua_client import PYTHON
from test_opcua import FLOWS, SENT, ServerTest


class Subscriptions(ServerTest):
    def test_a_double_for_an_integer_is_shown_as_that_integer(self) -> None:
        self.run_plant()
        self.serve()
        dcs = self.caller("dcs", "--command")
        dcs("subscribe", nodes=["PV-1.TWO"], queue=100, deadband=0)
        both = [["PV-1.TWO", "Double", 1200], ["PV-1.TWO/run", "Boolean", True]]
        eventually(lambda: SENT in dcs("write", values=both) and 1200 in [each["value"] for each in dcs("changes")])

    def test_an_interval_that_is_too_short_and_a_queue_of_one_are_revised(self) -> None:
        self.run_plant()
        self.serve()
        client = self.caller("hmi")
        self.assertEqual(client("subscribe", nodes=["PT-1.PV"], queue=5, deadband=0, interval=1),
                         {"interval": 20, "queue": 5})
        self.assertEqual(client("subscribe", nodes=["PT-1.PV"], queue=1, deadband=0, interval=1000),
                         {"interval": 1000, "queue": 10})
        self.assertEqual(client("subscribe", nodes=["PT-1.PV"], queue=1, deadband=0, interval=2000),
                         {"interval": 2000, "queue": 10})

    def test_a_flow_keeps_its_state_when_its_units_are_filled_in(self) -> None:
        self.run_plant()
        self.serve()
        client = self.caller("hmi")
        self.await_status(client, "PT-3.PV", "Good")
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-3,up,200,500,0.9,,,,", "PT-3,up,200,500,0.9,,,,bar"))
        self.punctual("apply", self.plant)
        self.await_status(client, "PT-3.PV#EngineeringUnits", "Good")
        self.await_status(client, "PT-3.PV", "Good")

    def test_the_server_stops_though_callers_keep_coming(self) -> None:
        self.run_plant()
        server = self.serve()
        links: list[socket.socket] = []

        def hang_up() -> None:
            for link in links:
                link.close()

        self.addCleanup(hang_up)
        # Callers come all through the stop, and stay.
        with suppress(ConnectionError):
            for count in range(900):
                if count == 300:
                    server.terminate()
                links.append(socket.create_connection(("127.0.0.1", self.port), 20))
                time.sleep(0.001)
        # The server would drop these callers by itself after 30 s, since they open no session.
        self.assertEqual(server.wait(25), 0)

    def test_a_server_without_gateways_says_that_it_has_no_data(self) -> None:
        run = self.run_plant()
        self.serve()
        client = self.caller("hmi")
        eventually(lambda: bool(client("read", node="i=2267")["value"] == 255))
        self.finish(run, interrupt=True)
        eventually(lambda: bool(client("read", node="i=2267")["value"] == 1))

    def test_a_message_for_another_channel_ends_its_connection(self) -> None:
        self.run_plant()
        self.serve()
        with socket.create_connection(("127.0.0.1", self.port), 20) as link:
            link.sendall(b"MSGF" + struct.pack("<5I", 24, 7, 13, 1, 1))
            self.assertEqual(link.makefile("rb").read()[:4], b"ERRF")

    def test_a_resumed_session_outlives_its_former_connection_and_one_that_has_ended_says_so(self) -> None:
        self.run_plant()
        self.serve("--open-reads")
        said = self.call(PYTHON, Path(__file__).with_name("resumer.py"), f"opc.tcp://127.0.0.1:{self.port}")
        self.assertEqual(said.split()[-2:], ["Good", "BadSessionIdInvalid"])

    def test_what_the_server_leaves_out_or_cannot_type_is_said(self) -> None:
        os.environ["PYTHONPATH"] = f"{os.environ['PUNCTUAL_BUILD']}/python"
        self.call(PYTHON, Path(__file__).with_name("served_values.py"))
