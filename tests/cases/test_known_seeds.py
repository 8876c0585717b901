"""Bugs that only some seeds show. Each `setUp` looks for one, and is an error if anything else goes wrong."""
import json
import os
import subprocess
import unittest
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any

from lesser_flows import COLUMNS, DEAD_VALVES, LESSER_Q, Plant, flow, own_share
from program import ProgramTest
from seed_search import JOBS, first_seed

PRIORITY_INVERSION = Path(__file__).resolve().parent / "priority-inversion"
STEP_M = 3.6  # With this path loss, one step is a good link and two are none.
GRID = "[radio]\npath_loss_exponent = 8\nshadowing_db = 0\nchannel_spread_db = 1\n"
GATEWAYS = ["GW-1,gateway,0,0", "GW-2,gateway,0,0.1"]


class OneSeed(ProgramTest):
    def write(self, radio: str, devices: list[str], flows: list[str], columns: str = COLUMNS) -> Path:
        plant = self.scratch / "plant"
        plant.mkdir()
        (plant / "plant.toml").write_text(radio)
        (plant / "devices.csv").write_text("\n".join(["device,role,x_m,y_m", *devices]))
        (plant / "flows.csv").write_text("\n".join([columns, *flows]))
        return plant

    def scenario(self, text: str, name: str = "run") -> Path:
        file = self.scratch / f"{name}.toml"
        file.write_text(text)
        return file

    def sim(self, *arguments: str | Path) -> dict[str, Any]:
        report: dict[str, Any] = json.loads(self.punctual("sim", *arguments, "--json"))
        self.assertEqual(report["broken"], {})
        return report

    def line(self, plant: Plant, name: str, seed: int, with_lesser: bool = True) -> dict[str, Any]:
        folder = plant.write(self.scratch / f"{name}-{seed}", with_lesser)
        return self.sim(folder, folder / "scenarios/s.toml", f"--seed={seed}")


class ValveInALowerAlarm(OneSeed):
    arguments: list[str] = []

    def setUp(self) -> None:
        super().setUp()
        quiet = self.scenario("duration_s = 183\nscore = [60, 180]")

        def shows(seed: int) -> bool:
            arguments = [f"--seed={seed}", *self.arguments]
            alarm = self.sim(PRIORITY_INVERSION, PRIORITY_INVERSION / "scenarios/s.toml", *arguments)
            return bool(alarm["held_by_priority"]["0"] < 1 and alarm["by_priority"]["3"] > 0.1
                        and self.sim(PRIORITY_INVERSION, quiet, *arguments)["held_by_priority"]["0"] == 1)

        self.seed = first_seed(shows, 1000)

    @unittest.expectedFailure
    def test_known_issue_the_valve_is_not_marked(self) -> None:
        self.assertIsNone(self.seed)


class ValveInALowerAlarmOnANarrowBand(ValveInALowerAlarm):
    arguments = ["--set=radio.channels=[11, 15]"]


class DeadValves(OneSeed):
    def setUp(self) -> None:
        super().setUp()
        self.seed = first_seed(lambda seed: own_share(self.line(DEAD_VALVES, "with", seed)) <= 0.96
                               and own_share(self.line(DEAD_VALVES, "without", seed, with_lesser=False)) == 1, 300)

    @unittest.expectedFailure
    def test_known_issue_they_cost_a_higher_priority_nothing(self) -> None:
        self.assertIsNone(self.seed)


class RationInAQuietPlant(OneSeed):
    def setUp(self) -> None:
        """Two valves are the only flows, and there is room for both: at one priority, neither misses."""
        super().setUp()
        ranked = Plant(4, 20, [flow(4, "down", 250, 120)], [flow(4, "down", 50, 500, LESSER_Q, 3, 32)],
                       events=[{"type": "open", "at_s": 1, "flows": ["LESSER0"]}])
        equal = replace(ranked, flows=[flow(4, "down", 250, 120, priority=3)])

        def shows(seed: int) -> bool:
            report = self.line(ranked, "ranked", seed)
            return bool(report["held_by_priority"]["3"] < 1 and report["by_priority"]["0"] == 1
                        and report["scored_drops"].keys() <= {"shed", "duplicate"}  # The ration's are `shed`.
                        and self.line(equal, "equal", seed)["promised_share"] == 1)

        self.seed = first_seed(shows, 300)

    def test_the_lesser_valve_is_not_marked(self) -> None:
        self.assertIsNone(self.seed)


class CrashOfALoadedRelay(OneSeed):
    def setUp(self) -> None:
        """The chain of backbone/test_chain.py."""
        super().setUp()
        relays = [f"R{i}{side},repeater,{i * STEP_M},{y}" for i in range(1, 5) for side, y in (("a", 0), ("b", 0.3))]
        plant = self.write(GRID, GATEWAYS + relays + [f"S{i},sensor,{5 * STEP_M},{i / 20}" for i in range(14)],
                           [f"S{i}.PV,S{i},up,40,40,500,0.95,1,5" for i in range(14)])
        quiet = self.scenario("duration_s = 90\nscore = [55, 85]\n")
        event = '[[event]]\ntype = "power_off"\nat_s = 50\ndevices = ["R4b"]'
        crash = self.scenario(quiet.read_text() + event, "crash")

        def on_time_share(scenario: Path, seed: int) -> float:
            return float(self.sim(plant, scenario, f"--seed={seed}")["on_time_share"])

        # Below 0.9, the crash was not repaired at all.
        self.seed = first_seed(lambda seed: 0.9 < on_time_share(crash, seed) <= 0.99
                               and on_time_share(quiet, seed) > 0.998, 700)

    @unittest.expectedFailure
    def test_known_issue_few_messages_miss_after_the_repair(self) -> None:
        self.assertIsNone(self.seed)


class SlowFlowsAndPoorClocks(OneSeed):
    def setUp(self) -> None:
        """A reading and a command cross a field of 7 by 5 devices every 5 s, in ten hops. Any seed should do."""
        super().setUp()
        field = [f"D{x}{y},sensor,{x * STEP_M},{y * STEP_M}" for x in range(7) for y in range(5) if x or y]
        plant = self.write(GRID, GATEWAYS + field, [f"{way},D64,{way},5000,5000,60,0.9,0,5" for way in ("up", "down")])
        scenario = self.scenario("duration_s = 603\nscore = [180, 600]")
        self.assertGreater(self.sim(plant, scenario, "--set=radio.clock_ppm=40")["on_time_share"], 0.97)
        self.share = self.sim(plant, scenario, "--set=radio.clock_ppm=1000")["on_time_share"]
        self.assertGreater(self.share, 0.25, "they have no path")

    @unittest.expectedFailure
    def test_known_issue_their_messages_are_on_time_at_1000_ppm(self) -> None:
        self.assertGreater(self.share, 0.95)


class FixedPlant(OneSeed):
    def setUp(self) -> None:
        super().setUp()
        devices = ["GW-1,gateway,0,0", "GW-2,gateway,8,0", *(f"S{i},sensor,130,{4 * i}" for i in range(4))]
        plant = self.write("", devices, [f"S{i}.PV,S{i},up,500,500,0.9,L-{i}" for i in range(4)],
                           "flow,device,direction,period_ms,deadline_ms,q,loop")
        fix = json.loads(self.punctual("plan", plant, "--fix=fixed", "--json", "--jobs=1"))
        self.assertTrue(fix["added"] and fix["enough"] and fix["enough_under_other_site_seeds"], fix)
        self.assertEqual(self.sim("fixed")["loops_held"], 4)
        self.loops_held = self.sim("fixed", "--set=radio.site_seed=61")["loops_held"]

    def test_it_holds_its_loops_under_another_site_seed(self) -> None:
        self.assertEqual(self.loops_held, 4)


def swarm_failures(seed: str) -> dict[str, str]:
    done = subprocess.run([os.environ["PUNCTUAL"], "swarm", f"--from={seed}", "--count=1", "--json"],
                          capture_output=True, text=True)
    failures: dict[str, str] = json.loads(done.stdout)["failed"].get(seed, {})
    return failures


class SwarmTrialsThatOnceFailed(unittest.TestCase):
    def test_they_break_no_rule(self) -> None:
        seeds = "54115", "53041", "6657", "6135", "5990"
        with ThreadPoolExecutor(JOBS) as pool:
            for seed, failures in zip(seeds, pool.map(swarm_failures, seeds), strict=True):
                with self.subTest(seed=seed):
                    self.assertEqual(failures, {})


class SwarmTrial(unittest.TestCase):
    seeds: tuple[str, ...] = "1000033", "1000091", "1000311", "1000063", "1000166", "1000179"
    rule = "not_readmitted"

    def setUp(self) -> None:
        """Any change may draw a trial anew, so this takes the first of several that shows the fault."""
        for seed in self.seeds:
            self.failures = swarm_failures(seed)
            if self.failures:
                break
        self.assertLessEqual(self.failures.keys(), {self.rule}, self.failures)

    @unittest.expectedFailure
    def test_known_issue_it_breaks_no_rule(self) -> None:
        self.assertEqual(self.failures, {})


class SwarmTrialWithABusyRelay(SwarmTrial):
    seeds = ("52000",)
