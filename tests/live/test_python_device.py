"""`punctual.Device`, in the place of a running plant's devices."""
import itertools
import os
import shutil
import sys
import time
from pathlib import Path
from typing import IO

from live_plant import FLOWS, ServingTest, eventually
from program import SOURCE

PACKAGES = str(Path(os.environ["PUNCTUAL_BUILD"]) / "python")
sys.path.insert(0, PACKAGES)
import punctual  # noqa: E402


class PythonDevices(ServingTest):
    def pressure_loop(self, flows: str) -> IO[str]:
        (self.plant / "flows.csv").write_text(flows.replace("-1", "-101").replace("PT-101,up,200", "PT-101,up,250"))
        devices = self.plant / "devices.csv"
        devices.write_text(devices.read_text().replace("PT-1", "PT-101").replace("PV-1", "PV-101"))
        self.run_plant("--without", "PT-101", "PV-101")
        os.environ["PYTHONPATH"] = PACKAGES
        loop = self.start(SOURCE / "examples/python/pressure_loop.py", self.state, program=Path(sys.executable))
        assert loop.stdout
        return loop.stdout

    def test_the_example_brings_its_vessel_to_the_setpoint(self) -> None:
        self.assertIn("6.00 bar\n", self.pressure_loop(FLOWS))

    def test_the_example_moves_no_valve_on_a_faulty_reading(self) -> None:
        said = self.pressure_loop(FLOWS.replace(",q\n", ",q,min,max\n").replace("0.9\n", "0.9,1,10\n", 1))
        for line in itertools.islice(said, 12):
            self.assertIn("of no use", line)
        self.assertEqual([row for row in self.attempt("history", "PV-101.OUT") if row["quality"] != "fail_safe"], [])

    def test_the_batch_examples_shut_their_valve_if_the_meter_is_faulty_stuck_or_silent(self) -> None:
        shutil.copytree(SOURCE / "examples/instrument/plant", self.plant, dirs_exist_ok=True)
        self.run_plant("--without", "SKID")
        os.environ["PYTHONPATH"] = PACKAGES
        skid = self.enterContext(punctual.Device(self.state / "devices/SKID.device"))
        programs = ([Path(sys.executable), SOURCE / "examples/python/batch.py"],
                    [Path(os.environ["PUNCTUAL"]).with_name("instrument_batch")])
        for (program, *words), fault in itertools.product(programs, ("faulty", "stuck", "silent")):
            with self.subTest(program=program.name, fault=fault):
                batch = self.start(*words, self.state / "clients/operator", program=program)
                poured = 0
                while batch.poll() is None:
                    poured += bool(skid.output("XV.OUT").value)
                    self.assertLess(poured, 40)
                    if poured < 3 or fault == "faulty":
                        skid.send("FT.PV", 5, poured, False, status=int(poured >= 3))
                    elif fault == "stuck":
                        skid.send("FT.PV", 5, 2, False)
                    time.sleep(0.2)
                self.assertEqual(batch.returncode, 1)
                self.assertGreater(poured, 0)
                eventually(lambda: not skid.output("XV.OUT").value)

    def test_a_sensor_sends_its_values_and_a_valve_shows_its_command_and_then_its_fail_safe_value(self) -> None:
        (self.plant / "flows.csv").write_text(
            "flow,device,direction,period_ms,deadline_ms,q,values,payload_bytes,fail_safe_value\n"
            "PT-1.PV,PT-1,up,200,500,0.9,flow:float empty:bool,6,\n"
            "PT-2.PV,PT-2,up,200,500,0.9,,,\n"
            "PV-1.OUT,PV-1,down,250,500,0.9,,,5\n")
        self.run_plant("--without", "PT-1", "PV-1")
        self.assertRaisesRegex(RuntimeError, "none.device", punctual.Device, "none.device")
        sensor = self.enterContext(punctual.Device(self.state / "devices/PT-1.device"))
        valve = self.enterContext(punctual.Device(self.state / "devices/PV-1.device"))
        self.assertEqual([(flow.name, flow.period) for flow in sensor.flows], [("PT-1.PV", 0.2)])
        self.assertRaisesRegex(ValueError, "PT-1 has no flow", sensor.send, "PT-2.PV", 1)
        self.assertRaises(ValueError, sensor.send, "PT-1.PV", 1)
        self.assertRaisesRegex(ValueError, "carries commands", valve.send, "PV-1.OUT", 1)

        with punctual.connect(self.state / "clients/operator") as plant:
            plant.subscribe("PT-1.PV")

            def offer() -> list[punctual.Reading]:
                sensor.send("PT-1.PV", 2.5, True, status=3)
                return list(plant.readings(0.2))

            reading = eventually(offer)[0]
        self.assertEqual(reading.values, {"flow": 2.5, "empty": True})
        self.assertIn("3", reading.fault)

        hold = self.start("send", "PV-1.OUT", "42.5", "--hold", "--wait", "60")
        eventually(lambda: valve.output("PV-1.OUT") == punctual.Output(42.5, {"value": 42.5}, False))
        hold.kill()
        eventually(lambda: valve.output("PV-1.OUT") == punctual.Output(5, {"value": 5}, True))
        valve.close()
        self.assertRaisesRegex(ValueError, "closed", valve.output, "PV-1.OUT")
