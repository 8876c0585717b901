"""Bugs that only some seeds show. Any run that breaks a promise fails its test."""
import json
from pathlib import Path
from statistics import fmean
from typing import Any

from grid_plant import GRID, STEP_M
from known_issue import above, at_least, equal_to, expect_known_issue
from lesser_flows import COLUMNS, DEAD_VALVES, LESSER_Q, Plant, flow, own_share
from program import ProgramTest
from seed_gates import Gate, expect_on_most_seeds, expect_on_some_seeds, first_seeds, play_all

PRIORITY_INVERSION = Path(__file__).resolve().parent / "priority-inversion"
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

    def line(self, plant: Plant, name: str, seed: int, with_lesser: bool = True) -> dict[str, Any]:
        folder = plant.write(self.scratch / f"{name}-{seed}", with_lesser)
        return self.simulate(folder, folder / "scenarios/s.toml", seed)


class ValveInALowerAlarm(OneSeed):
    options: list[str] = []
    marked = Gate(45, most_wrong=7)
    least_share = 0.3

    def alarm(self, seed: int) -> dict[str, Any]:
        return self.simulate(PRIORITY_INVERSION, PRIORITY_INVERSION / "scenarios/s.toml", seed, *self.options)

    def test_the_alarm_keeps_a_share(self) -> None:
        expect_on_most_seeds(lambda seed: float(self.alarm(seed)["by_priority"]["3"]),
                             Gate(self.marked.seeds, most_wrong=2, more_per_wrong=20),
                             right=above(0.1), at_worst=above(0.05), mean=above(0.2))

    def test_known_issue_the_valve_is_not_marked(self) -> None:
        quiet = self.scenario("duration_s = 183\nscore = [60, 180]")

        def share_if_marked(seed: int) -> float | None:
            alarm = self.alarm(seed)
            if alarm["held_by_priority"]["0"] == 1:
                return None
            without_alarm = self.simulate(PRIORITY_INVERSION, quiet, seed, *self.options)
            self.assertEqual(without_alarm["held_by_priority"]["0"], 1, seed)
            return float(alarm["by_priority"]["0"])

        expect_on_some_seeds(share_if_marked, self.marked, right=equal_to(None),
                             at_worst=lambda share: (share or 0) > self.least_share, search_to=1000)


class ValveInALowerAlarmOnANarrowBand(ValveInALowerAlarm):
    options = ["--set=radio.channels=[11, 15]"]
    marked = Gate(10, most_wrong=7)
    least_share = 0.1

    def test_the_valve_seldom_loses_most_of_its_share(self) -> None:
        expect_on_most_seeds(lambda seed: float(self.alarm(seed)["by_priority"]["0"]),
                             Gate(14, most_wrong=5, more_per_wrong=22), right=above(0.3), at_worst=above(0.1))


class DeadValves(OneSeed):
    def test_known_issue_they_cost_a_higher_priority_nothing(self) -> None:
        def share(seed: int) -> float:
            with_them = own_share(self.line(DEAD_VALVES, "with", seed))
            if with_them <= 0.96:
                self.assertEqual(own_share(self.line(DEAD_VALVES, "without", seed, with_lesser=False)), 1, seed)
            return with_them

        expect_on_some_seeds(share, Gate(42, most_wrong=45, more_per_wrong=7),
                             right=above(0.96), at_worst=at_least(0.7), search_to=1000)


class RationInAQuietPlant(OneSeed):
    def test_the_lesser_valve_is_not_marked(self) -> None:
        """Two valves are the only flows, and there is room for both."""
        ranked = Plant(4, 20, [flow(4, "down", 250, 120)], [flow(4, "down", 50, 500, LESSER_Q, 3, 32)],
                       events=[{"type": "open", "at_s": 1, "flows": ["LESSER0"]}])
        expect_on_most_seeds(lambda seed: float(self.line(ranked, "ranked", seed)["held_by_priority"]["3"]),
                             Gate(300), right=at_least(1))


class CrashOfALoadedRelay(OneSeed):
    REPAIRED = 0.9  # Below this share on time, the crash was not repaired at all.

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
        """A search of hundreds of seeds meets plans that lack room in calm, which say nothing of the crash."""
        share = float(self.simulate(self.plant, self.crash, seed)["on_time_share"])
        if share > 0.99 or (calm := self.simulate(self.plant, self.quiet, seed)["on_time_share"]) > 0.998:
            return share
        self.assertNotIn(seed, first_seeds(100), f"only {calm} is on time without the crash")
        self.assertGreater(calm, 0.8, seed)
        return 1.0

    def test_known_issue_the_first_plan_has_room_for_all(self) -> None:
        """About one seed in 40 shows it."""
        short = self.scenario("duration_s = 20\nscore = [14, 18]\n", "short")
        expect_on_some_seeds(lambda seed: float(self.simulate(self.plant, short, seed)["on_time_share"]),
                             Gate(13, most_wrong=14, more_per_wrong=13),
                             right=above(0.998), at_worst=above(0.7), search_to=600)

    def test_known_issue_the_crash_is_repaired(self) -> None:
        expect_on_some_seeds(self.on_time_share, Gate(45, most_wrong=21, more_per_wrong=4),
                             right=above(self.REPAIRED), at_worst=above(0.1), search_to=700)

    def test_known_issue_few_messages_miss_after_the_repair(self) -> None:
        """The test above answers for the seeds that have no repair."""
        expect_on_some_seeds(self.on_time_share, Gate(40, most_wrong=4), at_worst=above(self.REPAIRED),
                             right=lambda share: not self.REPAIRED < share <= 0.99, search_to=700)


class SlowFlowsAndPoorClocks(OneSeed):
    def setUp(self) -> None:
        """A reading and a command cross a field of 7 by 5 devices every 5 s, in ten hops."""
        super().setUp()
        field = [f"D{x}{y},sensor,{x * STEP_M},{y * STEP_M}" for x in range(7) for y in range(5) if x or y]
        self.plant = self.write(GRID, GATEWAYS + field,
                                [f"{way},D64,{way},5000,5000,60,0.9,0,5" for way in ("up", "down")])
        self.long_run = self.scenario("duration_s = 603\nscore = [180, 600]")

    def on_time_share(self, seed: int, ppm: int) -> float:
        return float(self.simulate(self.plant, self.long_run, seed, f"--set=radio.clock_ppm={ppm}")["on_time_share"])

    def test_known_issue_their_messages_are_on_time_at_40_ppm(self) -> None:
        shares = play_all(lambda seed: self.on_time_share(seed, 40), first_seeds(20))
        self.assertGreater(min(shares.values()), 0.65, shares)
        expect_known_issue(fmean(shares.values()), right=above(0.97), at_worst=above(0.83))

    def test_known_issue_their_messages_are_on_time_at_1000_ppm(self) -> None:
        expect_on_some_seeds(lambda seed: self.on_time_share(seed, 1000), Gate(1, most_wrong=1), right=above(0.95),
                             at_worst=above(0.25), search_to=10)


class FixedPlant(OneSeed):
    def setUp(self) -> None:
        super().setUp()
        devices = ["GW-1,gateway,0,0", "GW-2,gateway,8,0", *(f"S{i},sensor,130,{4 * i}" for i in range(4))]
        plant = self.write("", devices, [f"S{i}.PV,S{i},up,500,500,0.9,L-{i}" for i in range(4)],
                           "flow,device,direction,period_ms,deadline_ms,q,loop")
        fix = json.loads(self.punctual("plan", plant, "--fix=fixed", "--json", "--jobs=1"))
        self.assertTrue(fix["added"] and fix["enough"] and fix["enough_under_other_site_seeds"], fix)
        self.quiet = self.scenario("duration_s = 120\nscore = [60, 120]")

    def expect_its_loops_held(self, *options: str) -> None:
        expect_on_most_seeds(lambda seed: int(self.simulate("fixed", self.quiet, seed, *options)["loops_held"]),
                             Gate(1), right=at_least(4))

    def test_it_holds_its_loops_under_another_site_seed(self) -> None:
        self.expect_its_loops_held()
        self.expect_its_loops_held("--set=radio.site_seed=61")
