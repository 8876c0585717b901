"""What `check` finds in files that can be read."""
import json
import os
import subprocess

from program import ProgramTest


class Check(ProgramTest):
    def check(self, sensors: int, valves: int, status: int) -> str:
        rows = [f"F{i},N,{way},1000,1000,0.9" for i, way in enumerate(["up"] * sensors + ["down"] * valves)]
        (self.scratch / "plant.toml").write_text("")
        (self.scratch / "devices.csv").write_text("device,role,x_m,y_m\nGW,gateway,0,0\nN,actuator,5,0\n")
        (self.scratch / "flows.csv").write_text("\n".join(["flow,device,direction,period_ms,deadline_ms,q", *rows]))
        return self.punctual("check", ".", status=status)

    def test_a_device_with_more_flows_than_can_fit_its_memory_is_named(self) -> None:
        self.check(64, 32, status=0)
        for sensors, valves in (129, 0), (0, 65), (65, 32):
            self.assertIn('device "N" has', self.check(sensors, valves, status=2))

    def edit_starter(self, headings: str, cells: str) -> None:
        self.punctual("init", "plant")
        head, *rows = (self.scratch / "plant/flows.csv").read_text().splitlines()
        (self.scratch / "plant/flows.csv").write_text(
            "\n".join([f"{head},{headings}", *(f"{row},{cells}" for row in rows)]))

    def cautions(self) -> dict[str, list[str]]:
        understood = json.loads(self.punctual("check", "plant", "--json"))
        return {each["kind"]: each["names"] for each in understood["cautions"]}

    def test_every_command_that_loads_a_plant_names_the_columns_that_it_ignores(self) -> None:
        self.edit_starter("Alarm period (ms),,Fail position", "50,x,FC")
        self.assertEqual(self.cautions()["ignored_columns"], ["Alarm period (ms)", "column 12", "Fail position"])
        for command in "check", "links", "sim", "plan", "apply":
            done = subprocess.run([os.environ["PUNCTUAL"], command, "plant"], cwd=self.scratch, capture_output=True,
                                  text=True, env=os.environ | {"XDG_STATE_HOME": str(self.scratch)})
            named = done.stderr.count('ignored: "Alarm period (ms)", "column 12", "Fail position"')
            self.assertEqual(named, 1, command)

    def test_a_heading_that_is_not_utf8_is_named_in_json(self) -> None:
        self.edit_starter("Temp X", "1")
        flows = self.scratch / "plant/flows.csv"
        flows.write_bytes(flows.read_bytes().replace(b"Temp X", b"Temp \xb0"))
        self.assertEqual(self.cautions()["ignored_columns"], ["Temp \ufffd"])

    def test_each_valve_without_a_fail_safe_value_is_named(self) -> None:
        self.edit_starter("fail_safe_value", "")
        self.assertEqual(self.cautions(), {"no_fail_safe_value": ["PV-101.OUT", "PV-102.OUT"]})
        flows = self.scratch / "plant/flows.csv"
        flows.write_text(flows.read_text().replace("0,5,PIC-101,", "0,5,PIC-101,0"))
        self.assertEqual(self.cautions(), {"no_fail_safe_value": ["PV-102.OUT"]})

    def test_each_valve_whose_watchdog_is_shorter_than_a_takeover_is_named(self) -> None:
        self.edit_starter("watchdog_ms", "")
        flows = self.scratch / "plant/flows.csv"
        flows.write_text(flows.read_text().replace("0,5,PIC-101,", "0,5,PIC-101,1559")
                         .replace("0,5,PIC-102,", "0,5,PIC-102,1560"))
        self.assertEqual(self.cautions()["short_watchdog"], ["PV-101.OUT"])

    def test_a_q_that_can_never_be_admitted_is_a_mistake(self) -> None:
        self.punctual("init", "plant")
        flows = self.scratch / "plant/flows.csv"
        flows.write_text(flows.read_text().replace("500,0.95", "500,99.9%"))
        self.punctual("check", "plant")
        flows.write_text(flows.read_text().replace("99.9%", "99.99%"))
        self.assertRegex(self.punctual("check", "plant", status=2), '"TT-103.PV" can never be admitted.*0.999')

    def check_relay(self, own_valves: int, crowd: int, valves_each: int, status: int, beside: str = "") -> str:
        valves = {"N": own_valves} | {f"C{i}": valves_each for i in range(crowd)}
        rows = [f"{device}.{i},{device},down,9000,1000,0.9" for device, count in valves.items() for i in range(count)]
        (self.scratch / "plant.toml").write_text("[radio]\nshadowing_db = 0\nchannel_spread_db = 0\n")
        (self.scratch / "devices.csv").write_text(
            f"device,role,x_m,y_m\nGW,gateway,0,0\nGW-2,gateway,0,5\nN,actuator,40,0\n{beside}\n"
            + "".join(f"C{i},actuator,80,{i / 10}\n" for i in range(crowd)))
        (self.scratch / "flows.csv").write_text("\n".join(["flow,device,direction,period_ms,deadline_ms,q", *rows]))
        return self.punctual("check", ".", status=status)

    def test_the_only_relay_of_a_crowd_may_have_sixteen_valves(self) -> None:
        self.check_relay(16, 110, 1, status=0)
        self.check_relay(64, 3, 1, status=0)
        self.assertIn('"N" is the only way to 110 devices', self.check_relay(17, 110, 1, status=2))
        self.check_relay(17, 110, 1, status=0, beside="R,repeater,40,2")

    def test_the_only_relay_of_more_valves_than_it_has_routes_for_is_named(self) -> None:
        self.check_relay(1, 31, 33, status=0)
        self.assertIn('"N" is the only way to 1024 valves', self.check_relay(1, 16, 64, status=2))
        self.check_relay(1, 16, 64, status=0, beside="R,repeater,40,2")
