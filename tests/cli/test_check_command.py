"""What `check` finds in files that can be read."""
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
