"""Faults under which flows lose a quarter of their readings, and too few of them are marked within 2 s."""
import math
from statistics import median

import audit
from known_issue import expect_known_issue
from plantgen.files import Flow, Keys, Plant, Scenario, write_plant
from program import ProgramTest
from seed_gates import first_seeds, play_all

FAULT_S, END_S = 45, 65


def seconds_to_mark(flow: audit.Flow) -> float | None:
    """From its first promised miss. None if it was not admitted as the fault began, or lost under a quarter."""
    start, end = FAULT_S * audit.SECOND, END_S * audit.SECOND
    list(audit.check_delivery(flow))
    messages = [row for row in zip(flow.sent.times, flow.promised, flow.on_time) if start <= row[0] < end]
    if flow.state_at(start) != "admitted" or sum(on_time for *_, on_time in messages) > 0.75 * len(messages):
        return None
    mark = next((t for t in flow.marks() if t >= start), end)
    first_miss = next((t for t, promised, on_time in messages if promised and not on_time), mark)
    return max(0, mark - first_miss) / audit.SECOND


class LateMarks(ProgramTest):
    def times_to_mark(self, sensors: int, metres: int, terms: tuple[int, int, float], fault: Keys) -> list[float]:
        """Of sensors round the gateways, on five seeds. The terms are their period, D and q."""
        period_ms, deadline_ms, q = terms
        plant = Plant("ring", {"shadowing_db": 0})
        for number, y_m in enumerate([0, 4, -4], 1):
            plant.add(f"G{number}", "gateway", (0, y_m))
        for number in range(sensors):
            plant.add(f"S{number}", "sensor", (metres * math.cos(number), metres * math.sin(number)))
            plant.flows.append(Flow(f"S{number}.PV", f"S{number}", "up", period_ms, period_ms, deadline_ms, q, 2))
        scenario = Scenario("A lasting fault.", {"duration_s": END_S + 3}, [fault | {"at_s": FAULT_S}])
        write_plant(plant, {"s": scenario}, self.scratch)

        def play(seed: int) -> list[float | None]:
            self.punctual("sim", ".", "scenarios/s.toml", f"--seed={seed}", f"--record=record{seed}")
            return list(map(seconds_to_mark, audit.load(self.scratch, self.scratch / f"record{seed}").values()))

        times = [time for run in play_all(play, first_seeds(5)).values() for time in run if time is not None]
        self.assertGreaterEqual(len(times), 2 * sensors)
        return times

    def expect_late(self, times: list[float], median_s: float, slowest_s: float) -> None:
        """The floor is the median, and the time within which 19 in 20 are marked."""
        seen = median(times), sorted(times)[math.ceil(0.95 * len(times)) - 1]
        expect_known_issue(seen, right=lambda seen: seen[1] <= 2,
                           at_worst=lambda seen: seen[0] <= median_s and seen[1] <= slowest_s)

    def test_known_issue_bursts_of_noise_are_marked_within_two_seconds(self) -> None:
        noise: Keys = {"type": "interference", "x_m": 1, "y_m": 1, "power_dbm": 0, "channels": list(range(11, 27)),
                       "on_ms": 80, "off_ms": 80}
        self.expect_late(self.times_to_mark(12, 18, (250, 120, 0.95), noise), median_s=3.5, slowest_s=16)

    def test_known_issue_a_third_lost_to_slow_disks_is_marked_within_two_seconds(self) -> None:
        slow: Keys = {"type": "slow_disk", "sync_ms": 295, "devices": ["G1", "G2", "G3"]}
        self.expect_late(self.times_to_mark(20, 10, (100, 500, 0.9), slow), median_s=5.5, slowest_s=6.5)
