"""Bugs that only some seeds show. Any run that breaks a promise fails its test."""
import json
import os
import subprocess
import unittest
from pathlib import Path
from statistics import mean
from typing import Any

from known_issue import above, at_least, equal_to, expect_known_issue
from lesser_flows import COLUMNS, DEAD_VALVES, LESSER_Q, Plant, flow, own_share
from program import ProgramTest
from seed_search import expect_on_some_seeds, play_all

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
    seeds, most_marked, first_found_on = 45, 7, 42

    def test_known_issue_the_valve_is_not_marked(self) -> None:
        quiet = self.scenario("duration_s = 183\nscore = [60, 180]")
        alarms_share: dict[int, float] = {}

        def share_if_marked(seed: int) -> float | None:
            arguments = [f"--seed={seed}", *self.arguments]
            alarm = self.sim(PRIORITY_INVERSION, PRIORITY_INVERSION / "scenarios/s.toml", *arguments)
            alarms_share[seed] = alarm["by_priority"]["3"]
            self.assertGreater(alarms_share[seed], 0.1 if seed == self.first_found_on else 0.05, seed)
            if alarm["held_by_priority"]["0"] == 1:
                return None
            self.assertEqual(self.sim(PRIORITY_INVERSION, quiet, *arguments)["held_by_priority"]["0"], 1, seed)
            return float(alarm["by_priority"]["0"])

        expect_on_some_seeds(share_if_marked, right=equal_to(None), at_worst=lambda share: (share or 0) > 0.3,
                             seeds=self.seeds, most_wrong=self.most_marked, search_to=1000)
        self.assertGreater(mean(alarms_share.values()), 0.2, alarms_share)


class ValveInALowerAlarmOnANarrowBand(ValveInALowerAlarm):
    arguments = ["--set=radio.channels=[11, 15]"]
    seeds, most_marked, first_found_on = 10, 7, 2


class DeadValves(OneSeed):
    def test_known_issue_they_cost_a_higher_priority_nothing(self) -> None:
        def share(seed: int) -> float:
            with_them = own_share(self.line(DEAD_VALVES, "with", seed))
            if with_them <= 0.96:
                self.assertEqual(own_share(self.line(DEAD_VALVES, "without", seed, with_lesser=False)), 1, seed)
            return with_them

        expect_on_some_seeds(share, right=above(0.96), at_worst=at_least(0.7), seeds=40, most_wrong=4, search_to=1000)


class RationInAQuietPlant(OneSeed):
    def test_the_lesser_valve_is_not_marked(self) -> None:
        """Two valves are the only flows, and there is room for both."""
        ranked = Plant(4, 20, [flow(4, "down", 250, 120)], [flow(4, "down", 50, 500, LESSER_Q, 3, 32)],
                       events=[{"type": "open", "at_s": 1, "flows": ["LESSER0"]}])
        held = play_all(lambda seed: float(self.line(ranked, "ranked", seed)["held_by_priority"]["3"]), range(1, 301))
        self.assertEqual([seed for seed, share in enumerate(held, 1) if share < 1], [])


class CrashOfALoadedRelay(OneSeed):
    REPAIRED = 0.9  # Below this share on time, the crash was not repaired at all.
    shares: dict[int, float] = {}  # By seed, for both tests.

    def setUp(self) -> None:
        """The chain of test_chain.py."""
        super().setUp()
        relays = [f"R{i}{side},repeater,{i * STEP_M},{y}" for i in range(1, 5) for side, y in (("a", 0), ("b", 0.3))]
        self.plant = self.write(GRID, GATEWAYS + relays + [f"S{i},sensor,{5 * STEP_M},{i / 20}" for i in range(14)],
                                [f"S{i}.PV,S{i},up,40,40,500,0.95,1,5" for i in range(14)])
        self.quiet = self.scenario("duration_s = 90\nscore = [55, 85]\n")
        event = '[[event]]\ntype = "power_off"\nat_s = 50\ndevices = ["R4b"]'
        self.crash = self.scenario(self.quiet.read_text() + event, "crash")

    def on_time_share(self, seed: int) -> float:
        if seed not in self.shares:
            share = self.sim(self.plant, self.crash, f"--seed={seed}")["on_time_share"]
            if share <= 0.99:
                self.assertGreater(self.sim(self.plant, self.quiet, f"--seed={seed}")["on_time_share"], 0.998, seed)
            self.shares[seed] = share
        return self.shares[seed]

    def test_known_issue_the_crash_is_repaired(self) -> None:
        expect_on_some_seeds(self.on_time_share, right=above(self.REPAIRED), at_worst=above(0.1),
                             seeds=40, most_wrong=6, search_to=700)

    def test_known_issue_few_messages_miss_after_the_repair(self) -> None:
        """The test above answers for the seeds that have no repair."""
        expect_on_some_seeds(self.on_time_share, right=lambda share: not self.REPAIRED < share <= 0.99,
                             at_worst=above(self.REPAIRED), seeds=40, most_wrong=4, search_to=700)


class SlowFlowsAndPoorClocks(OneSeed):
    def setUp(self) -> None:
        """A reading and a command cross a field of 7 by 5 devices every 5 s, in ten hops. Any seed should do."""
        super().setUp()
        field = [f"D{x}{y},sensor,{x * STEP_M},{y * STEP_M}" for x in range(7) for y in range(5) if x or y]
        plant = self.write(GRID, GATEWAYS + field, [f"{way},D64,{way},5000,5000,60,0.9,0,5" for way in ("up", "down")])
        scenario = self.scenario("duration_s = 603\nscore = [180, 600]")
        self.assertGreater(self.sim(plant, scenario, "--set=radio.clock_ppm=40")["on_time_share"], 0.97)
        self.share = self.sim(plant, scenario, "--set=radio.clock_ppm=1000")["on_time_share"]

    def test_known_issue_their_messages_are_on_time_at_1000_ppm(self) -> None:
        expect_known_issue(self.share, right=above(0.95), at_worst=above(0.25))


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


def swarm_failures(seed: int) -> dict[str, str]:
    done = subprocess.run([os.environ["PUNCTUAL"], "swarm", f"--from={seed}", "--count=1", "--json"],
                          capture_output=True, text=True)
    failures: dict[str, str] = json.loads(done.stdout)["failed"].get(str(seed), {})
    assert done.returncode == bool(failures), done.stderr
    return failures


class SwarmTrials(unittest.TestCase):
    def failures(self, *seeds: int) -> dict[int, dict[str, str]]:
        return {seed: found for seed, found in zip(seeds, play_all(swarm_failures, seeds), strict=True) if found}

    def test_those_that_once_failed_break_no_rule(self) -> None:
        self.assertEqual(self.failures(547, 54115, 53041, 6657, 6135, 5990), {})

    def test_known_issue_it_breaks_no_rule(self) -> None:
        def has_only_a_poor_path(found: dict[str, str]) -> bool:
            return found.keys() == {"not_readmitted"} and found["not_readmitted"].endswith(
                (": busy_relay", ": path_too_slow", ": missing"))

        expect_known_issue(self.failures(1000166, 52000, 1000033, 1000091, 1000311, 1000063, 1000179),
                           right=equal_to({}),
                           at_worst=lambda failed: len(failed) <= 4 and all(map(has_only_a_poor_path, failed.values())))
