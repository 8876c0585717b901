"""The many proofs that lesser flows may have to send must not cost a sensor of priority 0 its promise."""
from statistics import median

from known_issue import at_least
from plantgen.files import Flow, Keys, Plant, Scenario, write_plant
from program import ProgramTest
from seed_gates import Gate, expect_on_some_seeds, first_seeds, play_all

CROWD_M = 72


def crowd(period_ms: int, columns: int, rows: int, step_m: float, terms: tuple[int, int, int, float, int]) -> Plant:
    """The sensor of priority 0 stands in a crowd behind two repeaters. The terms are those of the crowd's flows."""
    plant = Plant("crowd", {"shadowing_db": 0, "fading_db": 1, "channel_spread_db": 0})
    for number, y_m in enumerate([0, 4, -4], 1):
        plant.add(f"G{number}", "gateway", (0, y_m))
    plant.add("R1", "repeater", (24, 0))
    plant.add("R2", "repeater", (48, 0))
    plant.add("A", "sensor", (CROWD_M, 0))
    plant.flows.append(Flow("A.PV", "A", "up", period_ms, period_ms, 250, 0.95, 0))
    for n in range(columns * rows):
        plant.add(f"S{n}", "sensor", (CROWD_M + n % columns * step_m, (n // columns - (rows - 1) / 2) * step_m))
        plant.flows.append(Flow(f"S{n}.PV", f"S{n}", "up", *terms))
    return plant


class FloodsOfProofs(ProgramTest):
    def expect_promised(self, plant: Plant, score: list[int], events: list[Keys], seeds: int) -> None:
        """Judges the median of the promised share of priority 0."""
        write_plant(plant, {"s": Scenario("", {"duration_s": score[1] + 3, "score": score}, events)}, self.scratch)
        reports = play_all(lambda seed: self.simulate(".", "scenarios/s.toml", seed), first_seeds(seeds)).values()
        rows = [row for report in reports for row in report["classes"] if row["priority"] == 0]
        self.assertGreaterEqual(median(row["promised_share"] for row in rows), 0.97)

    def test_heartbeats_of_refused_sensors_cost_priority_0_nothing(self) -> None:
        plant = crowd(100, 8, 10, 1.5, (4000, 250, 1000, 0.999, 3))
        self.expect_promised(plant, [60, 80], [], seeds=5)

    def test_known_issue_their_heartbeats_never_cut_its_relay_off(self) -> None:
        """One seed in eight shows it. Before they had to take turns, nearly half did."""
        scenario = Scenario("", {"duration_s": 123, "score": [60, 120]}, [])
        write_plant(crowd(100, 8, 10, 1.5, (4000, 250, 1000, 0.999, 3)), {"s": scenario}, self.scratch)
        expect_on_some_seeds(lambda seed: float(self.simulate(".", "scenarios/s.toml", seed)["by_priority"]["0"]),
                             Gate(16, most_wrong=6), right=at_least(0.97), at_worst=at_least(0), search_to=80)

    def test_sensors_over_their_rate_cost_priority_0_nothing(self) -> None:
        plant = crowd(50, 5, 6, 2, (1000, 1000, 250, 0.95, 2))
        burst: Keys = {"type": "alarm", "flows": [flow.flow for flow in plant.flows[1:]], "period_ms": 50, "at_s": 50}
        self.expect_promised(plant, [50, 60], [burst], seeds=9)
