import math
import statistics
import sys
import tomllib
from collections import Counter
from pathlib import Path

from plantgen.files import Plant, read_plant
from plantgen.kinds import KINDS
from program import SOURCE, ProgramTest


def median_distance_to_gateway(plant: Plant) -> float:
    gateways = plant.gateways()
    return statistics.median(min(math.dist(device.point, gateway.point) for gateway in gateways)
                             for device in plant.devices)


class MakePlant(ProgramTest):
    def make(self, *arguments: str | Path, status: int = 0) -> str:
        return self.call(sys.executable, SOURCE / "tools/make_plant.py", *arguments, status=status)

    def plant(self, kind: str, name: str, *options: str) -> Plant:
        folder = self.scratch / name
        self.make(kind, folder, *options)
        self.punctual("check", folder, *folder.glob("scenarios/*.toml"))
        return read_plant(folder)

    def test_the_default_site_is_like_marrowind(self) -> None:
        made, given = self.plant("site", "site"), read_plant(SOURCE / "plants/marrowind")
        self.assertEqual(Counter(d.role for d in made.devices), Counter(d.role for d in given.devices))
        self.assertEqual(Counter(f.loop for f in made.flows), Counter(f.loop for f in given.flows))
        self.assertAlmostEqual(median_distance_to_gateway(made) / median_distance_to_gateway(given), 1, delta=0.1)
        self.assertEqual({file.name for file in (self.scratch / "site/scenarios").iterdir()},
                         {file.name for file in (SOURCE / "plants/marrowind/scenarios").iterdir()})

    def test_ten_times_the_site(self) -> None:
        plant = self.plant("site", "large", "--scale", "10")
        self.assertEqual((len(plant.flows), len(plant.gateways())), (25_800, 60))
        alarm = tomllib.loads((self.scratch / "large/scenarios/alarm.toml").read_text())
        self.assertEqual(len(alarm["event"][0]["flows"]), 5000)

    def test_a_seed_fixes_an_uneven_site(self) -> None:
        options = "--devices", "300", "--gateways", "4", "--uneven-layout", "--uneven-traffic", "--seed"
        first, again, other = (self.plant("site", name, *options, seed) for name, seed in zip("abc", "556"))
        self.assertEqual((first.devices, first.flows), (again.devices, again.flows))
        self.assertNotEqual(first.devices, other.devices)
        self.assertIn("repeater", {device.role for device in first.devices})
        self.assertGreater(max(Counter(flow.device for flow in first.flows).values()), 1)

    def test_each_uneven_kind_is_a_sound_plant_of_its_own_size(self) -> None:
        sizes = {}
        for kind in KINDS:
            self.make("uneven", kind, kind, "--seed", "2")
            self.punctual("check", kind, *(self.scratch / kind).glob("scenarios/*.toml"))
            sizes[kind] = len(read_plant(self.scratch / kind).flows)
        self.assertEqual(sizes, {"works": 2760, "hall": 1248, "rack": 540, "yard": 707, "skid": 510})

    def test_a_variant_keeps_what_holds_from_the_start(self) -> None:
        self.make("uneven", "hall", "hall")
        self.make("vary", "hall", "later", "--radios", "5", "--settle", "100")
        self.assertEqual(read_plant(self.scratch / "later").radio,
                         read_plant(self.scratch / "hall").radio | {"gateway_radios": 5})
        alarm = tomllib.loads((self.scratch / "later/scenarios/alarm.toml").read_text())
        self.assertEqual((alarm["duration_s"], alarm["score"], [event["at_s"] for event in alarm["event"]]),
                         (255, [160, 250], [0, 0, 160]))

    def test_the_line_ends_in_its_valve(self) -> None:
        plant = self.plant("line", "line", "--hops", "5")
        self.assertEqual((plant.devices[-1].role, plant.devices[-1].x_m), ("actuator", 5 * 26))

    def test_the_whole_herd_has_the_same_shortest_path(self) -> None:
        plant = self.plant("herd", "herd")
        parents = [device for device in plant.devices if device.role == "repeater"]
        best = Counter(min(parents, key=lambda parent: math.dist(parent.point, device.point)).device
                       for device in plant.devices if device.role == "sensor")
        self.assertEqual(best, {"RP-1": 300})

    def test_alarms_nest_and_keep_to_the_declared_rate(self) -> None:
        pilot = SOURCE / "plants/pilot"
        small, large = (tomllib.loads(self.make("alarm", pilot, "--sensors", count))["event"][0]["flows"]
                        for count in ("5", "20"))
        self.assertLess(set(small), set(large))
        self.assertIn("min_period_ms", self.make("alarm", pilot, "--period-ms", "20", status=2))
        self.make("faster", pilot, "fast", "--min-period-ms", "20")
        (self.scratch / "alarm.toml").write_text(self.make("alarm", "fast", "--period-ms", "20"))
        self.punctual("check", "fast", "alarm.toml")
