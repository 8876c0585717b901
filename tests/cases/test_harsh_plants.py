"""Small plants that show the open bugs of large ones. Any run that breaks a promise fails its test."""
import tempfile
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

from case_test import Report, on_time_share, share, valves_share
from cores import reserves_cores
from grid_plant import Flow, GridPlant
from known_issue import at_least
from program import ProgramTest, event_text
from seed_gates import Gate, expect_on_most_seeds, expect_on_some_seeds

Event = dict[str, Any]
Run = Callable[[int], Report]

SENSOR = Flow("up", 250, 120, 0.95, priority=1, min_period_ms=50)
BUSY_SENSOR = replace(SENSOR, period_ms=50)
BUSY_VALVE = Flow("down", 100, 60, 0.99, priority=0)


def alarm(plant: GridPlant, at_s: int, period_ms: int) -> Event:
    return {"type": "alarm", "at_s": at_s, "flows": plant.names("up"), "period_ms": period_ms}


def dies(devices: list[str], at_s: int) -> Event:
    return {"type": "power_off", "at_s": at_s, "devices": devices}


def comes_late(devices: list[str], at_s: int) -> Event:
    return dies(devices, 0) | {"for_s": at_s}


def damage(share_of_frames: float) -> Event:
    return {"type": "loss", "at_s": 20, "corrupt": share_of_frames}


class HarshPlant(ProgramTest):
    def run_of(self, plant: GridPlant, *events: Event, score: tuple[int, int] = (25, 35)) -> Run:
        folder = Path(tempfile.mkdtemp(dir=self.scratch))
        plant.write(folder)
        (folder / "s.toml").write_text(f"duration_s = {score[1] + 3}\nscore = {list(score)}\n"
                                       + "".join(map(event_text, events)))
        return lambda seed: self.simulate(folder, folder / "s.toml", seed)

    def expect_a_shortfall(self, measure: Callable[[Report], float], *, sound: Run, harsh: Run, right: float,
                           floor: float) -> None:
        """The `harsh` run falls short of what is `right`. The `sound` one shows that the plant could do better."""
        expect_on_most_seeds(lambda seed: measure(sound(seed)), Gate(1, most_wrong=4, more_per_wrong=2),
                             right=at_least(right), at_worst=at_least(floor))
        expect_on_some_seeds(lambda seed: measure(harsh(seed)), Gate(1, most_wrong=1), right=at_least(right),
                             at_worst=at_least(floor), search_to=16)


class ChangesOfPlan(HarshPlant):
    @reserves_cores(1)
    def test_known_issue_a_gateway_that_dies_after_an_annexing_leaves_its_cell_a_way(self) -> None:
        plant = GridPlant("channels = [11, 18, 26]")
        first, _, late = plant.add("gateway", 0, 0), plant.add("gateway", 0, 5), plant.add("gateway", 7, 2.5)
        plant.add_crowd(8, 6, [Flow("up", 50, 400, 0.9, priority=1)], steps=1)
        self.expect_a_shortfall(on_time_share, right=0.88, floor=0.4,
                                sound=self.run_of(plant, dies([first], 45), score=(47, 52)),
                                harsh=self.run_of(plant, comes_late([late], 20), dies([first], 45), score=(47, 52)))

    @reserves_cores(1)
    def test_known_issue_a_whole_plan_costs_no_flow_on_its_way(self) -> None:
        """Two gateways that come together annex no cells."""
        plant = GridPlant("channels = [11, 15, 20, 25, 26]\ngateway_radios = 1")
        plant.add_gateways(1.3, 0.5, 3, 5.5)
        late = plant.add_gateways(1.3, 1.7, 4.3)
        plant.add_crowd(14, 7, [BUSY_SENSOR] * 3 + [BUSY_VALVE])
        self.expect_a_shortfall(share, right=0.96, floor=0.5,
                                sound=self.run_of(plant, dies(late, 0), score=(25, 30)),
                                harsh=self.run_of(plant, comes_late(late, 25), score=(25, 37)))

    @reserves_cores(1)
    def test_known_issue_a_standby_plan_carries_as_much_as_the_surviving_cells_did(self) -> None:
        """The cell at the edge has a third of the flows."""
        plant = GridPlant("channels = [11, 15, 20]\ngateway_radios = 2")
        edge, _, _ = plant.add_gateways(1.3, 0.5, 3.4, 6.3)
        plant.add_crowd(15, 7, [SENSOR, BUSY_VALVE])
        self.expect_a_shortfall(share, right=0.6, floor=0.1, sound=self.run_of(plant, score=(25, 28)),
                                harsh=self.run_of(plant, dies([edge], 30), score=(31, 38)))

    @reserves_cores(1)
    def test_known_issue_relays_that_die_in_an_alarm_cost_no_more_than_their_absence(self) -> None:
        plant = GridPlant("gateway_radios = 1")
        plant.add_gateways(1, 0, 0.1)
        plant.add_crowd(12, 6, [SENSOR])
        relays = plant.names("up")[6:18:2]
        for relay in relays:
            del plant.flows[relay]
        self.expect_a_shortfall(on_time_share, right=0.97, floor=0.3,
                                sound=self.run_of(plant, alarm(plant, 22, 50), dies(relays, 0)),
                                harsh=self.run_of(plant, alarm(plant, 22, 50), dies(relays, 23)))


class Commands(HarshPlant):
    @staticmethod
    def behind_repeaters(hops: int, abreast: int, flows: list[Flow]) -> GridPlant:
        plant = GridPlant()
        plant.add_gateways(0, 0, 0.03)
        for hop in range(1, hops):
            for place in range(abreast):
                plant.add("repeater", 0.9 * hop, place / 20)
        for place, flow in enumerate(flows):
            plant.add_flow(flow, 0.9 * hops, place / 100)
        return plant

    @reserves_cores(1)
    def test_known_issue_those_of_priority_3_take_no_slots_from_readings_of_priority_0(self) -> None:
        sensors = [Flow("up", 40, 120, 0.95, priority=0)] * 10
        valves = [Flow("down", 100, 30, 0.9, priority=3)] * 8
        self.expect_a_shortfall(lambda report: float(report["by_priority"]["0"]), right=0.97, floor=0.05,
                                sound=self.run_of(self.behind_repeaters(2, 1, sensors)),
                                harsh=self.run_of(self.behind_repeaters(2, 1, sensors + valves)))

    @reserves_cores(1)
    def test_known_issue_thirty_valves_are_served_through_two_neighbours_under_loss(self) -> None:
        valve = Flow("down", 250, 120, 0.95, priority=0)
        loss = {"type": "loss", "at_s": 0, "drop": 0.1}
        sound, harsh = (self.run_of(self.behind_repeaters(3, 2, [valve] * count), loss) for count in (5, 30))
        expect_on_most_seeds(lambda seed: on_time_share(sound(seed)), Gate(1, most_wrong=4, more_per_wrong=2),
                             right=at_least(0.95), at_worst=at_least(0.02))
        # On about one seed in 20, every valve is still pending in the scored seconds.
        expect_on_most_seeds(lambda seed: on_time_share(harsh(seed)), Gate(7, most_wrong=27, more_per_wrong=6),
                             right=at_least(0.02), at_worst=at_least(0), mean=at_least(0.18))
        expect_on_some_seeds(lambda seed: on_time_share(harsh(seed)), Gate(1, most_wrong=1), right=at_least(0.95),
                             at_worst=at_least(0), search_to=16)


class FewChannels(HarshPlant):
    @staticmethod
    def crowd(radio: str, rows: int, flows: list[Flow]) -> GridPlant:
        plant = GridPlant(radio)
        plant.add_gateways(rows / 5, 0, 4)
        plant.add_crowd(10, rows, flows)
        return plant

    @reserves_cores(1)
    def test_more_valves_than_two_channels_can_carry_leave_some_their_promises(self) -> None:
        """If marked valves kept all their air, the share would be about 0.03."""
        plant = GridPlant("channels = [15, 25]\ngateway_radios = 2")
        plant.add_gateways(-0.6, 1, 3)
        plant.add_crowd(10, 5, [Flow("down", 100, 80, 0.99, priority=0)])
        run = self.run_of(plant, score=(30, 40))
        expect_on_most_seeds(lambda seed: share(run(seed)), Gate(2, most_wrong=2, more_per_wrong=2),
                             right=at_least(0.25), at_worst=at_least(0.1))

    @reserves_cores(1)
    def test_known_issue_a_busy_plant_keeps_its_share_if_3_in_100_frames_are_damaged(self) -> None:
        plant = self.crowd("channels = [11, 15, 20, 25]", 12, [BUSY_SENSOR] * 9 + [BUSY_VALVE])
        self.expect_a_shortfall(share, right=0.85, floor=0.2, sound=self.run_of(plant, score=(25, 30)),
                                harsh=self.run_of(plant, damage(0.03)))

    @reserves_cores(1)
    def test_known_issue_a_plant_of_commands_keeps_its_share_if_3_in_100_frames_are_damaged(self) -> None:
        plant = self.crowd("channels = [11, 15, 20, 25, 26]\ngateway_radios = 1", 8, [SENSOR, BUSY_VALVE])
        self.expect_a_shortfall(share, right=0.95, floor=0.1, sound=self.run_of(plant, score=(25, 30)),
                                harsh=self.run_of(plant, damage(0.03)))

    @reserves_cores(1)
    def test_known_issue_valves_keep_their_share_in_an_overload_of_one_channel(self) -> None:
        sensor = replace(SENSOR, period_ms=1000, min_period_ms=20)
        plant = self.crowd("channels = [11]", 5, [sensor] * 4 + [Flow("down", 250, 100, 0.95, priority=0)])
        self.expect_a_shortfall(valves_share, right=0.9, floor=0.03, sound=self.run_of(plant),
                                harsh=self.run_of(plant, alarm(plant, 25, 20)))

    @reserves_cores(1)
    def test_known_issue_polls_carry_as_much_as_slots_on_three_channels(self) -> None:
        """The load is the same in both. The gateways poll only if the valves may be commanded faster."""
        def run(min_period_ms: int) -> Run:
            valve = Flow("down", 1000, 120, 0.95, priority=0, min_period_ms=min_period_ms)
            plant = self.crowd("channels = [11, 18, 26]\ngateway_radios = 1", 9, [SENSOR, valve])
            return self.run_of(plant, alarm(plant, 25, 50))

        self.expect_a_shortfall(share, right=0.97, floor=0.5, sound=run(250), harsh=run(100))
