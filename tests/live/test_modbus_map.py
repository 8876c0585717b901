"""A register map of the user's own on a running plant, through Debian's mbpoll."""
import os
import shutil
import signal
import socket
import subprocess
import time
from datetime import datetime
from pathlib import Path
from unittest import mock

from live_plant import ServingTest, children_of, eventually
from program import SOURCE
from test_modbus import DEGRADED, FAULT, GOOD, NONE, STALE, request

MORE_FLOWS = """XV2.OUT,PUMP,down,250,500,0.9,bool
CV.OUT,PUMP,down,250,500,0.9
SLOW.PV,PT,up,6000,500,0.9
"""
MORE_POINTS = """XV2.OUT,,,coil,1,,,last
CV.OUT,,,holding,2,int16,0.1,last
SLOW.PV,,,input,3,int16,0.01
SLOW.PV,,quality,input,4
SLOW.PV,,age_ms,input,5,,100
"""
COIL, DISCRETE, INPUT, HOLDING = "0", "1", "3", "4"


class ModbusMap(ServingTest):
    def setUp(self) -> None:
        super().setUp()
        shutil.copytree(SOURCE / "examples/instrument/plant", self.plant, dirs_exist_ok=True)
        self.flows = self.plant / "flows.csv"
        self.flows.write_text(self.flows.read_text() + MORE_FLOWS)
        self.map = self.scratch / "map.csv"
        self.map.write_text((SOURCE / "examples/instrument/modbus.csv").read_text() + MORE_POINTS)
        self.port = self.free_port()

    def serve(self, *options: str) -> subprocess.Popen[str]:
        return self.start("modbus", "--listen", str(self.port), "--map-file", self.map, *options)

    def test_the_columns_that_are_ignored_are_named(self) -> None:
        self.run_plant()
        self.map.write_text("flow,address,type,substitute,Engineering range\nPT.PV,30001,float,nan,0-10\n")
        done = subprocess.run([os.environ["PUNCTUAL"], "modbus", "--map", "--map-file", self.map],
                              capture_output=True, text=True, check=True)
        self.assertIn('map.csv: these columns are ignored: "Engineering range"', done.stderr)

    def mbpoll(self, table: str, address: int, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(["mbpoll", "-1", "-q", "-0", "-B", "-o", "10", "-p", str(self.port), "-t", table,
                               "-r", str(address), "127.0.0.1", *words], capture_output=True, text=True)

    def read(self, table: str, address: int, count: int = 1) -> list[float]:
        lines = self.mbpoll(table, address, "-c", str(count)).stdout.splitlines()
        return [float(line.split()[1]) for line in lines if line.startswith("[")]

    def write(self, table: str, address: int, *values: int) -> str:
        """mbpoll writes one value with function 5 or 6, and several with 15 or 16."""
        return self.mbpoll(table, address, *map(str, values)).stderr

    def test_single_and_block_writes_each_send_one_command_to_a_valve(self) -> None:
        self.run_plant()
        server = self.serve("--allow-writes", "--high-word-first")
        eventually(lambda: self.write(COIL, 0, 0, 0) + self.write(HOLDING, 0, 0, 0, 0) == ""
                   and self.read(DISCRETE, 2, 2) == [1, 1])
        self.assertEqual(self.write(COIL, 0, 0, 1), "")
        self.assertEqual(self.write(COIL, 0, 1), "")
        self.assertEqual(self.write(HOLDING, 0, 1200, 1, 425), "")
        self.assertEqual(self.write(HOLDING, 2, 0x10000 - 15), "")
        self.assertIn("failure", self.write(HOLDING, 0, 7, 2, 7))
        self.assertIn("Illegal data address", self.write(HOLDING, 0, 7))
        self.assertIn("Illegal data address", self.write(COIL, 1, 1, 1))
        with socket.create_connection(("127.0.0.1", self.port), timeout=30) as client:
            for malformed in "05 0000 0001", "06 0002 0001 00", "0f 0000 0002 02 0300", "01 0000 07d1":
                body = bytes.fromhex(malformed)
                client.sendall(request(body))
                self.assertEqual(list(client.recv(9, socket.MSG_WAITALL)[7:]), [0x80 + body[0], 3])
        eventually(lambda: self.write(HOLDING, 0, 900, 1, 10) == "" and self.read(HOLDING, 0, 3) == [900, 1, 10])
        self.finish(server, interrupt=True)
        for flow, repeated, once in (("XV.OUT", {0}, [1]), ("XV2.OUT", {0}, [1]), ("PUMP.OUT", {0, 900}, [1200]),
                                     ("CV.OUT", {0, 1}, [42.5, -1.5])):
            sent = [row["value"] for row in self.attempt("history", "--kind=commands", flow)]
            self.assertEqual([value for value in sent if value not in repeated], once, flow)

        self.serve("--allow-writes", "--high-word-first")
        self.assertEqual(eventually(lambda: self.read(HOLDING, 0, 3)), [900, 1, 10])
        self.assertEqual(self.read(DISCRETE, 2, 2), [0, 0])
        eventually(lambda: self.write(COIL, 0, 1, 0) == "" and self.read(COIL, 0, 10) == [1] + 9 * [0])

    def test_a_value_seems_no_younger_once_the_gateways_clocks_are_set_back(self) -> None:
        step = self.scratch / "step"
        step.write_text("+0")
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        with mock.patch.dict(os.environ, LD_PRELOAD=str(library), FAKETIME_TIMESTAMP_FILE=str(step),
                             FAKETIME_CACHE_DURATION="1", FAKETIME_DONT_FAKE_MONOTONIC="1"):
            sensor = children_of(self.run_plant())["PT"]
        eventually(lambda: self.attempt("history", "PT.PV"))
        os.kill(sensor, signal.SIGSTOP)
        self.addCleanup(os.kill, sensor, signal.SIGCONT)
        stopped = time.monotonic()
        time.sleep(1)
        step.write_text("-3")
        time.sleep(4)
        self.serve()
        # In tenths of a second. The highest stands for no age.
        eventually(lambda: self.read(INPUT, 2) not in ([], [65535]))
        least_age_s = time.monotonic() - stopped
        self.assertGreater(self.read(INPUT, 2)[0] / 10, least_age_s - 0.2)

    def test_the_first_answer_has_the_last_values_with_their_age_and_quality(self) -> None:
        sensor = children_of(self.run_plant())["PT"]
        before = len(self.attempt("history", "SLOW.PV"))
        eventually(lambda: len(self.attempt("history", "SLOW.PV")) > before)
        os.kill(sensor, signal.SIGSTOP)
        self.addCleanup(os.kill, sensor, signal.SIGCONT)
        time.sleep(1)
        self.serve()

        def first_answer() -> tuple[float, list[float]] | None:
            now, found = time.time(), self.read(INPUT, 0, 6)
            return (now, found) if found else None

        asked, words = eventually(first_answer)
        answered = time.time()
        for flow, life_s, (value, quality, age) in ("PT.PV", 0.7, words[:3]), ("SLOW.PV", 6.5, words[3:]):
            last = self.attempt("history", flow)[-1]
            sampled = datetime.fromisoformat(last["time"]).timestamp()
            self.assertAlmostEqual(value / 100, last["value"], delta=0.0051)
            # The age may be too high by the reading's uncertainty and a round trip to its gateway.
            self.assertTrue(asked - sampled <= age / 10 <= answered - sampled + 0.6, flow)
            self.assertIn(quality, [STALE] if age / 10 > life_s else [GOOD, DEGRADED], flow)

    def test_readings_fill_their_registers_and_bits_until_they_are_too_large_or_removed(self) -> None:
        self.run_plant()
        clean = self.map.read_text()
        self.map.write_text(clean.replace("input,12", "input,11"))
        self.assertIn("map.csv:6: its address is taken by line 5",
                      self.punctual("modbus", "--map-file", self.map, "--map", status=2))
        # Simulated values are from 25 to 75, which in ten-thousandths is too much for the pressure's int16.
        saved = clean.replace(",", ";").replace("0.01", "0,0001").replace("0.1", "0,1").upper()
        self.map.write_text("\ufeffSerial card 3\n\n" + saved, newline="\r\n")
        self.assertIn("1,input,0,PT.PV,,value,int16,0.0001,", self.punctual("modbus", "--map-file", self.map, "--map"))
        self.serve()
        eventually(lambda: self.read(INPUT, 0, 2) == [32767, FAULT])
        eventually(lambda: self.read(DISCRETE, 1) == [1])
        self.assertTrue(25 <= self.read("3:int", 12)[0] <= 75)
        eventually(lambda: 25 <= self.read("3:float", 10)[0] <= 75)
        self.assertIn("Illegal function", self.write(COIL, 0, 1))

        self.flows.write_text(self.flows.read_text().replace("PT.PV,PT,up,200,500,0.9,,bar,Line pressure,,\n", ""))
        self.punctual("apply", self.plant)
        eventually(lambda: self.read(INPUT, 0, 3) == [0x8000, NONE, 0xffff])
