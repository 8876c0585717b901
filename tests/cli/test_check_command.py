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
