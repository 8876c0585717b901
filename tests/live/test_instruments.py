"""Typed values on a running plant: the library at both ends, the commands, both bridges, history and `apply`."""
import csv
import json
import os
import shutil
import subprocess
import time
from datetime import datetime
from itertools import groupby
from pathlib import Path
from typing import Any

from live_plant import ServingTest, eventually
from program import SOURCE

PROGRAMS = Path(os.environ["PUNCTUAL"]).parent


def by_name(message: dict[str, Any]) -> dict[str, Any]:
    return {each["name"]: each["value"] for each in message["values"]}


class Instruments(ServingTest):
    def setUp(self) -> None:
        super().setUp()
        shutil.copytree(SOURCE / "examples/instrument/plant", self.plant, dirs_exist_ok=True)

    def edit(self, old: str, new: str) -> None:
        flows = self.plant / "flows.csv"
        flows.write_text(flows.read_text().replace(old, new))

    def history(self, *arguments: str) -> list[dict[str, str]]:
        return list(csv.DictReader(self.punctual("history", *arguments).splitlines()))

    def confirms(self, *arguments: str) -> bool:
        return [line["outcome"] for line in self.attempt("send", *arguments)] == ["confirmed"]

    def test_a_batch_is_metered_and_the_valve_then_fails_safe(self) -> None:
        # With padding, so that the change below shrinks the payload and needs no trial.
        self.edit("fail_safe_value", "fail_safe_value,payload_bytes")
        self.edit("3000,false", "3000,false,6")
        self.run_plant("--without", "SKID")
        skid = self.start(self.state / "devices", program=PROGRAMS / "instrument_skid")
        assert skid.stdout
        empty = eventually(lambda: self.readings("FT.PV"))[0]
        self.assertEqual((by_name(empty), empty["quality"]), ({"flow": 0, "total": 0, "empty": True}, "fault"))
        self.assertRegex(self.punctual("watch", "FT.PV", "--for", "1"), "total=0 kg, empty=true.*fault: its status")
        self.assertIn("0.5 is not true, false, 1 or 0", self.punctual("send", "XV.OUT", "0.5", status=2))

        self.assertRegex(self.call(PROGRAMS / "instrument_batch", self.state / "clients/operator"),
                         r"flow=5 kg/s, total=1\d kg, empty=false\n$")
        self.assertEqual([skid.stdout.readline(), skid.stdout.readline()], ["open\n", "shut\n"])
        self.assertEqual(self.history("XV.OUT", "--kind", "receipts")[-1]["values"], "false")
        self.punctual("send", "XV.OUT", "true")
        self.assertEqual([skid.stdout.readline(), skid.stdout.readline()], ["open\n", "shut\n"])
        shut_at = time.time()
        last = self.history("XV.OUT", "--kind", "receipts")[-1]
        self.assertEqual((last["value"], last["values"]), ("1", "true"))
        self.assertGreater(shut_at - datetime.fromisoformat(last["time"]).timestamp(), 2.9, "the default is 2.25 s")
        self.assertEqual({(row["value"], row["quality"].replace("degraded", "good")) for row in self.history("FT.PV")},
                         {("0", "fault"), ("5", "good")})

        # The skid keeps its old file, to which this command's first byte would mean "open".
        self.edit("bool,,Feed valve,3000,false,6", "uint32,,Feed valve,3000,0")
        self.punctual("apply", self.plant)
        self.assertEqual(self.attempt("send", "XV.OUT", str(1 << 24))[0]["outcome"], "unknown")
        skid.kill()
        self.assertEqual(skid.stdout.read(), "")

    def test_apply_changes_the_columns_and_old_rows_keep_their_meaning(self) -> None:
        self.run_plant()
        first = eventually(lambda: self.readings("PT.PV"))[0]
        self.edit(",bar,", ",=psi,")
        self.edit("Feed pump,,0 off", "Feed pump,2000,900 on")
        said = self.punctual("apply", self.plant, "--same-units", "bar==psi")
        self.assertIn("values float[bar] -> float[=psi]", said)
        self.assertNotIn("has the new file", said)
        self.assertEqual({each["units"] for each in eventually(lambda: self.readings("PT.PV"))}, {"=psi"})
        self.edit(",=psi,", "int32,=psi,")
        self.assertIn("set its payload_bytes to 6", self.punctual("apply", self.plant, status=2))
        self.edit("int32,=psi,", "high:bool,,")
        self.edit("speed:int32", "speed:int16")
        said = self.punctual("apply", self.plant, "--same-units", "=psi=")
        self.assertEqual({line.split()[0] for line in said.splitlines() if "has the new file" in line},
                         {"PT.PV", "PUMP.OUT"})
        eventually(lambda: any("values" in reading for reading in self.readings("PT.PV")))
        eventually(lambda: self.confirms("PUMP.OUT", "run=on", "speed=1200"))
        self.assertEqual(self.history("PUMP.OUT", "--kind=commands")[-1]["values"], "speed=1200 rpm, run=true")

        rows = self.history("PT.PV")
        self.assertEqual([row["units"] for row in rows if int(row["serial"]) == first["serial"]], ["bar"])
        kinds = [(row["units"], row["values"][:5], float(row["value"]) >= 25) for row in rows]
        self.assertEqual([kind for kind, _ in groupby(kinds)],
                         [("bar", "", True), ("'=psi", "", True), ("", "high=", False)])

    def test_both_bridges_serve_every_value(self) -> None:
        self.run_plant()
        modbus, broker = str(self.free_port()), str(self.free_port())
        self.start("modbus", "--listen", modbus, "--allow-writes", "--high-word-first")
        self.start("-p", broker, program=Path(shutil.which("mosquitto") or "/usr/sbin/mosquitto"))
        self.start("mqtt", "--broker", broker)
        places = {(row["flow"], row["value"]): ["-a", row["unit"], "-r", row["value_address"]]
                  for row in csv.DictReader(self.punctual("modbus", "--map").splitlines())}

        def mbpoll(flow: str, value: str, kind: str, *written: str) -> str:
            done = subprocess.run(["mbpoll", "-1", "-q", "-0", "-B", "-o", "10", "-p", modbus, "-t", kind,
                                   *places[flow, value], "127.0.0.1", *written], capture_output=True, text=True)
            return done.stderr or done.stdout.split()[-1]

        eventually(lambda: mbpoll("FT.PV", "empty", "3:float") in ("0", "1"))
        self.assertIn(int(mbpoll("FT.PV", "total", "3:int")), range(25, 76))
        self.assertIn("failure", mbpoll("XV.OUT", "value", "4:float", "0.5"))
        eventually(lambda: mbpoll("XV.OUT", "value", "4:float", "1") and mbpoll("XV.OUT", "value", "3:float") == "1")
        self.assertIn("Illegal data address", mbpoll("PUMP.OUT", "speed", "4:int", "7"))
        eventually(lambda: mbpoll("PUMP.OUT", "speed", "4:hex", "0x0100", "0x0001", "0x3f80", "0")
                   and mbpoll("PUMP.OUT", "run", "3:float") == "1")
        self.assertEqual(mbpoll("PUMP.OUT", "speed", "3:int"), str((1 << 24) + 1))

        def message(topic: str) -> Any:
            return json.loads(self.call("mosquitto_sub", "-h", "127.0.0.1", "-p", broker, "-C", "1", "-W", "60", "-t",
                                        f"punctual/{topic}"))

        self.assertEqual([(each["name"], type(each["value"]), each["units"])
                          for each in message("readings/FT.PV")["values"]],
                         [("flow", float, "kg/s"), ("total", int, "kg"), ("empty", bool, "")])
        status = message("status/XV.OUT")
        self.assertEqual([status[key] for key in ("description", "watchdog_ms", "fail_safe_value")],
                         ["Feed valve", 3000, [False]])
