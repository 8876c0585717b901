"""`punctual.Device`, in the place of a running plant's devices."""
import os
import sys
from pathlib import Path

from live_plant import FLOWS, ServingTest, eventually
from program import SOURCE

PACKAGES = str(Path(os.environ["PUNCTUAL_BUILD"]) / "python")
sys.path.insert(0, PACKAGES)
import punctual  # noqa: E402


class PythonDevices(ServingTest):
    def test_the_example_brings_its_vessel_to_the_setpoint(self) -> None:
        (self.plant / "flows.csv").write_text(FLOWS.replace("-1", "-101").replace("PT-101,up,200", "PT-101,up,250"))
        devices = self.plant / "devices.csv"
        devices.write_text(devices.read_text().replace("PT-1", "PT-101").replace("PV-1", "PV-101"))
        self.run_plant("--without", "PT-101", "PV-101")
        os.environ["PYTHONPATH"] = PACKAGES
        loop = self.start(SOURCE / "examples/python/pressure_loop.py", self.state, program=Path(sys.executable))
        assert loop.stdout
        self.assertIn("6.00 bar\n", loop.stdout)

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
