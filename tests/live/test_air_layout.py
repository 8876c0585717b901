"""The air under `run` keeps to the plant that is running, whatever its files have come to say."""
import json
import os
import signal

from live_plant import DEVICES, FLOWS, ServingTest, children_of, eventually


class AirLayout(ServingTest):
    def test_it_comes_back_with_the_settings_that_it_began_with(self) -> None:
        run = self.run_plant()
        (self.plant / "plant.toml").write_text("[radio]\ngateway_radios = 4\n")
        (self.plant / "flows.csv").write_text("half an edit")
        air = children_of(run)["air"]
        os.kill(air, signal.SIGKILL)
        eventually(lambda: children_of(run).get("air", air) != air)
        eventually(self.readings)

    def test_a_device_is_heard_after_its_name_changes_its_letter_case(self) -> None:
        run = self.run_plant()
        (self.plant / "devices.csv").write_text(DEVICES.replace("PT-1", "Pt-1"))
        self.punctual("apply", self.plant)
        eventually(lambda: "Pt-1" in children_of(run) and "PT-1" not in children_of(run))
        eventually(lambda: self.readings("PT-1.PV"))

    def test_a_device_that_the_running_trace_lacks_is_forgotten_once_it_is_removed(self) -> None:
        def write_trace(name: str, nodes: int) -> None:
            rows = [f"2020-01-01 00:00:00,{a},{b},{channel},-60,1.0,100\n"
                    for a in range(nodes) for b in range(nodes) if a != b for channel in range(11, 27)]
            (self.plant / name).write_text(json.dumps({"node_count": nodes, "channels": list(range(11, 27))})
                                           + "\ndatetime,src,dst,channel,mean_rssi,pdr,tx_count\n" + "".join(rows))
            (self.plant / "plant.toml").write_text(f'[radio]\nlinks = "{name}"\n')

        def list_sensors(*names: int) -> None:
            sensors = "".join(f"{name},sensor\n" for name in names)
            (self.plant / "devices.csv").write_text("device,role\n0,gateway\n1,gateway\n2,gateway\n" + sensors)

        write_trace("site.k7", 5)
        list_sensors(3)
        flows = FLOWS.splitlines()[0] + "\nf3,3,up,200,500,0.9\n"
        (self.plant / "flows.csv").write_text(flows)
        self.run_plant()
        list_sensors(3, 5)
        self.assertIn('has no node "5"', self.punctual("apply", self.plant, status=2))

        write_trace("next-start.k7", 6)
        applied = self.start("apply", self.plant)
        said = applied.communicate()[0]
        self.assertEqual(applied.returncode, 1, said)
        self.assertIn("Version 2 is in force", said)
        self.assertIn("started again: radio.links", said)
        eventually(self.readings)
        list_sensors(3, 4)
        (self.plant / "flows.csv").write_text(flows + "f4,4,up,200,500,0.9\n")
        self.attempt("apply", self.plant, "--watch", "6")
        eventually(lambda: self.readings("f4"))
