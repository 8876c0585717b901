"""Modbus TCP, through Debian's mbpoll and through requests written from the protocol's own layout."""
import csv
import math
import os
import shutil
import signal
import socket
import struct
import subprocess
import time
from pathlib import Path
from unittest import mock

from known_issue import equal_to, expect_known_issue
from live_plant import FLOWS, GATEWAYS, LiveTest, children_of, eventually, state_of

NONE, GOOD, DEGRADED, STALE, FAULT, FAIL_SAFE = range(6)
WRITES = "--allow-writes", "--high-word-first"


def request(body: bytes, unit: int = 1) -> bytes:
    return struct.pack(">HHHB", 7, 0, len(body) + 1, unit) + body


def write_request(address: int, value: float) -> bytes:
    return request(struct.pack(">BHHBf", 16, address, 2, 4, value))


class Modbus(LiveTest):
    def serve(self, *options: str) -> subprocess.Popen[str]:
        self.port = self.free_port()
        eventually(self.readings)
        server = self.start("modbus", "--listen", str(self.port), *options)
        eventually(lambda: self.mbpoll("-r", "0").returncode == 0)
        return server

    def register_map(self) -> dict[str, int]:
        rows = csv.DictReader(self.punctual("modbus", "--map").splitlines())
        return {row["flow"]: int(row["value_address"]) for row in rows}

    def mbpoll(self, *options: str, value: str = "") -> subprocess.CompletedProcess[str]:
        command = ["mbpoll", "-1", "-q", "-0", "-B", "-o", "10", "-p", str(self.port), *options, "127.0.0.1"]
        return subprocess.run(command + value.split(), capture_output=True, text=True)

    def look(self, address: int) -> tuple[float, int, int]:
        lines = self.mbpoll("-t", "3:hex", "-r", str(address), "-c", "4").stdout.splitlines()
        words = [int(line.split()[1], 16) for line in lines if line.startswith("[")]
        value, quality, age = struct.unpack(">fHH", struct.pack(">4H", *words))
        return value, quality, age

    def await_quality(self, address: int, quality: int) -> tuple[float, int, int]:
        return eventually(lambda: seen if (seen := self.look(address))[1] == quality else None)

    def write(self, address: int, value: str) -> str:
        return self.mbpoll("-t", "4:float", "-r", str(address), value=value).stderr

    def connect(self) -> socket.socket:
        return self.enterContext(socket.create_connection(("127.0.0.1", self.port), timeout=30))

    def ask(self, client: socket.socket, pdu: str, unit: int = 1) -> str:
        client.sendall(request(bytes.fromhex(pdu), unit))
        return self.answer(client, unit)

    def answer(self, client: socket.socket, unit: int = 1) -> str:
        transaction, protocol, length, answering = struct.unpack(">HHHB", client.recv(7, socket.MSG_WAITALL))
        self.assertEqual((transaction, protocol, answering), (7, 0, unit))
        return client.recv(length - 1, socket.MSG_WAITALL).hex()

    def test_a_silent_sensor_stops_reading_as_good_and_registers_outlast_a_change(self) -> None:
        run = self.start("run", self.plant)
        self.serve()
        before = self.register_map()
        value, _, age = self.await_quality(before["PT-2.PV"], GOOD)
        self.assertTrue(25 <= value <= 75 and age <= 70)
        self.assertIn("Illegal function", self.write(before["PV-1.OUT"], "1"))

        sensor = children_of(run)["PT-2"]
        os.kill(sensor, signal.SIGSTOP)
        self.assertGreater(self.await_quality(before["PT-2.PV"], STALE)[2], 70)
        eventually(lambda: self.look(before["PT-2.PV"])[2] > 300)
        os.kill(sensor, signal.SIGCONT)
        self.await_quality(before["PT-2.PV"], DEGRADED)
        self.await_quality(before["PT-2.PV"], GOOD)

        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-1.PV,", "PT-1.TEMP,"))
        self.attempt("apply", self.plant)
        after = self.register_map()
        added = after.pop("PT-1.TEMP")
        self.assertNotIn(added, before.values())
        removed = before.pop("PT-1.PV")
        self.assertEqual(after, before)
        self.await_quality(added, GOOD)
        self.assertTrue(math.isnan(self.await_quality(removed, NONE)[0]))

    def test_writes_reach_a_valve_unless_another_controller_has_it(self) -> None:
        self.start("run", self.plant)
        server = self.serve(*WRITES)
        addresses = self.register_map()
        valve = addresses["PV-1.OUT"]
        eventually(lambda: self.write(valve, "42.5") == "" and self.look(valve)[:2] == (42.5, GOOD))
        self.await_quality(valve, STALE)
        self.assertTrue(math.isnan(self.await_quality(valve, FAIL_SAFE)[0]))
        self.assertIn("Illegal data address", self.write(addresses["PT-1.PV"], "1"))
        self.assertIn("Illegal data address", self.write(valve + 1, "1"))
        self.assertEqual(self.ask(self.connect(), f"10 {valve:04x} 0002 04 7fc00000"), "9004")

        self.start("controller")
        eventually(lambda: any(value != 42.5 for value in self.commands()))
        self.assertIn("Gateway path unavailable", self.write(valve, "7"))
        self.finish(server, interrupt=True)
        self.assertNotIn(7, self.commands())

        reader = self.punctual("credential", "historian").strip()
        self.assertIn("may not command", self.punctual("modbus", "--access", reader, *WRITES, status=2))
        self.assertIn("wrong order", self.punctual("modbus", "--allow-writes", status=2))

    def test_a_value_is_stale_once_another_controller_has_had_the_valve(self) -> None:
        flows = self.plant / "flows.csv"
        flows.write_text(flows.read_text().replace("down,250,", "down,60000,"))
        self.start("run", self.plant)
        self.serve(*WRITES)
        valve = self.register_map()["PV-1.OUT"]
        eventually(lambda: self.write(valve, "10") == "" and self.look(valve)[0] == 10)
        self.assertNotEqual(self.look(valve)[1], STALE)
        self.punctual("send", "PV-1.OUT", "90", "--take-over")
        eventually(lambda: self.look(valve)[1] == STALE, patience_s=10)

    def command(self, client: socket.socket, valve: int, value: float) -> bool:
        client.sendall(write_request(valve, value))
        return self.answer(client).startswith("10")

    def commands(self) -> list[float]:
        """In the order in which the valve would take them."""
        rows = [row for row in self.attempt("history", "--kind=commands", "PV-1.OUT") if row["value"] is not None]
        return [row["value"] for row in sorted(rows, key=lambda row: int(row["serial"]))]

    def test_writes_that_waited_out_a_pause_are_refused(self) -> None:
        self.start("run", self.plant)
        server = self.serve(*WRITES)
        valve = self.register_map()["PV-1.OUT"]
        patient, hasty = self.connect(), self.connect()
        eventually(lambda: self.command(patient, valve, 1) and self.look(valve)[0] == 1)
        server.send_signal(signal.SIGSTOP)
        eventually(lambda: state_of(server.pid) == "T")
        patient.sendall(write_request(valve, 11))
        hasty.sendall(write_request(valve, 12))
        unaccepted = self.connect()
        unaccepted.sendall(write_request(valve, 13))
        unaccepted.close()
        # Less than D, and the kernel gives the write that waits the time of the one that follows it.
        time.sleep(0.3)
        hasty.sendall(request(bytes.fromhex("04 0000 0001")))
        server.send_signal(signal.SIGCONT)
        self.assertEqual((self.answer(patient), self.answer(hasty)), ("900a", "900a"))
        eventually(lambda: self.command(patient, valve, 2) and self.look(valve)[0] == 2)
        self.finish(server, interrupt=True)
        self.assertEqual(set(self.commands()), {1, 2})

    def test_writes_go_out_in_the_order_in_which_they_came(self) -> None:
        self.start("run", self.plant)
        server = self.serve(*WRITES)
        valve = self.register_map()["PV-1.OUT"]
        clients = [self.connect() for _ in range(8)]
        eventually(lambda: self.command(clients[0], valve, 0))
        clients[0].sendall(write_request(valve, 1) + write_request(valve, 2))
        self.assertEqual([self.answer(clients[0])[:2] for _ in range(2)], ["10", "10"])
        for turn in range(1, 6):
            server.send_signal(signal.SIGSTOP)
            for place, client in enumerate(reversed(clients)):
                client.sendall(write_request(valve, 10 * turn + place))
                time.sleep(0.002)
            server.send_signal(signal.SIGCONT)
            for client in clients:
                self.answer(client)
            time.sleep(0.3)
        eventually(lambda: self.command(clients[0], valve, 99) and self.look(valve)[0] == 99)
        self.finish(server, interrupt=True)
        sent = self.commands()
        self.assertEqual(sent, sorted(sent))
        self.assertTrue(any(10 <= value < 99 for value in sent))

    def test_a_valve_that_is_written_at_its_period_is_never_stale_and_the_sensors_marks_are_kept(self) -> None:
        (self.plant / "flows.csv").write_text(FLOWS.replace("down,250,500", "down,250,150"))
        self.start("run", self.plant)
        server = self.serve(*WRITES)
        valve = self.register_map()["PV-1.OUT"]
        client = self.connect()
        qualities: list[int] = []
        while len(qualities) < 400:
            self.command(client, valve, 5)
            for _ in range(10):
                quality = int(self.ask(client, f"04 {valve + 2:04x} 0001")[4:], 16)
                if qualities or quality in (GOOD, DEGRADED):
                    qualities.append(quality)
                time.sleep(0.023)
        self.assertEqual(qualities.count(STALE), 0)
        self.finish(server, interrupt=True)
        self.assertIn("admitted", str(self.attempt("history", "PT-1.PV", "--kind", "status")))

    def test_values_keep_to_their_word_order_and_range(self) -> None:
        limited = FLOWS.replace(",q", ",q,min,max").replace("down,250,500,0.9", "down,250,500,0.9,0,100")
        (self.plant / "flows.csv").write_text(limited)
        state = self.scratch / "state"
        self.enterContext(mock.patch.dict(os.environ, PUNCTUAL_STATE=str(state)))
        self.start("run", self.plant, "--state", state, "--without", "PT-1")
        eventually(self.readings)
        # A simulated sensor keeps within the limits of its file, so this one runs from a copy that no edit reaches.
        self.start("devices", shutil.copytree(state / "devices", self.scratch / "field"), "PT-1")
        server = self.serve("--allow-writes", "--low-word-first")
        addresses = self.register_map()
        valve = addresses["PV-1.OUT"]

        def poll(*words: str) -> str:
            command = "mbpoll", "-1", "-0", "-p", str(self.port), "-t", "4:float", "-r", str(valve), "127.0.0.1"
            done = subprocess.run([*command, *words], capture_output=True, text=True)
            return done.stdout + done.stderr

        eventually(lambda: "Written 1" in poll("42.1") and "42.1" in poll())
        for wrong in ("100.5",), ("--", "-1"), ("-B", "42.1"), ("-B", "50"):
            self.assertIn("Slave device or server failure", poll(*wrong))
        self.assertIn("over its max of 100", self.punctual("send", "PV-1.OUT", "101", status=2))
        self.assertIn("under its min of 0", self.punctual("send", "PV-1.OUT", "--hex", "bf80000000", status=2))

        self.await_quality(addresses["PT-1.PV"], GOOD)
        (self.plant / "flows.csv").write_text(limited.replace("0.9\nPT-2", "0.9,,20\nPT-2").replace("0,100", "0,40"))
        self.attempt("apply", self.plant)
        self.await_quality(addresses["PT-1.PV"], FAULT)
        self.assertIn("Slave device or server failure", poll("42.1"))
        self.finish(server, interrupt=True)
        self.assertEqual(set(self.commands()), {42.1})

    def test_a_write_gets_a_normal_reply_only_if_it_was_sent(self) -> None:
        self.start("run", self.plant, "--without", "PV-1")
        self.serve(*WRITES)
        addresses = self.register_map()
        self.await_quality(addresses["PT-1.PV"], GOOD)
        self.assertIn("Gateway path unavailable", self.write(addresses["PV-1.OUT"], "7"))

    def test_known_issue_the_first_write_moves_a_valve_with_a_slow_flash(self) -> None:
        state = self.provision()
        self.enterContext(mock.patch.dict(os.environ, PUNCTUAL_STATE=str(state)))
        self.start("air", self.plant, "--folder", state / "air")
        for name in GATEWAYS:
            self.start("gateway", state / "gateways" / name)
        self.start("devices", state / "devices", "PT-1", "PT-2", "PT-3")
        syncs = "fsync,fdatasync"
        self.start("-D", "-f", "--seccomp-bpf", "-o", os.devnull, "-e", f"trace={syncs}",
                   "-e", f"inject={syncs}:delay_exit=600ms", os.environ["PUNCTUAL"], "devices",
                   state / "devices", "PV-1", program=Path("strace"))
        self.serve(*WRITES)
        valve = self.register_map()["PV-1.OUT"]
        eventually(lambda: self.write(valve, "1") == "")
        time.sleep(1)
        eventually(lambda: self.write(valve, "2") == "" and self.look(valve)[0] == 2)
        values = {row["value"] for row in self.attempt("history", "PV-1.OUT", "--kind", "receipts")}
        expect_known_issue(values, right=equal_to({1, 2}), at_worst=equal_to({2}))

    def test_a_full_server_drops_idle_connections_before_new_ones(self) -> None:
        self.start("run", self.plant)
        self.serve()
        for _ in range(64):
            self.ask(self.connect(), "04 0000 0001")
        time.sleep(11)
        first, second = self.connect(), self.connect()
        self.assertEqual([self.ask(each, "04 fffe 0001") for each in (second, first)], ["04020000"] * 2)

    def test_a_revoked_server_says_so(self) -> None:
        self.start("run", self.plant)
        eventually(self.readings)
        access = self.punctual("credential", "north").strip()
        command = [os.environ["PUNCTUAL"], "modbus", "--listen", str(self.free_port()), "--access", access]
        log = self.scratch / "log"
        self.addCleanup(self.enterContext(subprocess.Popen(command, stderr=self.enterContext(log.open("w")))).kill)
        eventually(lambda: "serving" in log.read_text())
        self.punctual("credential", "north", "--revoke")
        eventually(lambda: "revoked" in log.read_text(), 20)

    def test_mistaken_requests_and_forgotten_connections_cost_a_working_client_nothing(self) -> None:
        self.start("run", self.plant)
        server = self.serve()
        client = self.connect()
        self.assertEqual(self.ask(client, "2b 0e 01 00"), "ab01")
        self.assertEqual(self.ask(client, "06 0000 0001"), "8601")
        self.assertEqual(self.ask(client, "83 0000 0001"), "8301")
        self.assertEqual(self.ask(client, "10 0000 007c f8" + "0000" * 124), "9003")
        self.assertEqual(self.ask(client, "03 0000 007e"), "8303")
        self.assertEqual(self.ask(client, "04 0000 0000"), "8403")
        for misfit in "04", "04 0000 00", "04 0000 0001 00", "10 0000 0002 04 4229", "10 0000 0002 04 42290000 00":
            self.assertEqual(self.ask(client, misfit), f"{0x80 + int(misfit[:2], 16):x}03")
        self.assertEqual(self.ask(client, "04 ffff 0002"), "8402")
        self.assertEqual(self.ask(client, "04 0000 0001", unit=5), "840a")
        half_asked = self.connect()
        half_asked.sendall(b"\0\1\0")
        for _ in range(200):
            self.connect()
        self.assertEqual(self.mbpoll("-r", "0").returncode, 0)
        half_asked = self.connect()
        half_asked.sendall(b"\0\1\0")
        self.assertEqual(half_asked.recv(1), b"")
        for unit in (0, 255):
            self.assertEqual(self.ask(client, "03 fffc 0004", unit=unit), "03087fc000000000ffff")
        self.assertIn("cannot listen", self.punctual("modbus", "--listen", str(self.port), status=2))
        self.finish(server, interrupt=True)
