"""The report's rules on valves that can't be reached, which the audit does not have."""
import json
import os
import random
import subprocess
import tempfile
import unittest
from pathlib import Path

from damage import lose, mark
from made_up_record import END, GATEWAYS, SECOND, Flow, Record

FAULT_S = 60


def slow_valves() -> Record:
    """Twenty valves are commanded every 10 s. After the fault, the first is commanded at once, and one every 0.5 s."""
    rng = random.Random(0)
    flows = [Flow(f"V{i}.OUT", f"V{i}", True, 10_000, 500, 0.95, 0, "") for i in range(20)]
    for place, flow in enumerate(flows):
        flow.status.append((5 * SECOND, "admitted", ""))
        for sent in range(1000 + place * SECOND // 2, END, 10 * SECOND):
            payload = rng.randbytes(5).hex()
            flow.sent.append((sent, payload))
            flow.delivered.append((sent + 10_000, payload))
            flow.confirmed.append((sent + 30_000, payload))
            flow.stored += [(gateway, payload) for gateway in GATEWAYS[:2]]
    return Record(flows)


def with_a_cut_antenna(losers: slice) -> Record:
    record = slow_valves()
    record.add_event("obstruct", FAULT_S, None, 'devices = ["G1"]\nloss_db = 120')
    for flow in record.flows[losers]:
        lose(flow, {next(payload for sent, payload in flow.sent if sent >= FAULT_S * SECOND)})
    return record


class WaysDown(unittest.TestCase):
    def broken(self, record: Record) -> list[str]:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        record.write(folder)
        paths = [str(folder / name) for name in ("plant", "scenario.toml", "record")]
        result = subprocess.run([os.environ["PUNCTUAL"], "report", *paths, "--json"], capture_output=True, check=False)
        return list(json.loads(result.stdout)["broken"])

    def test_valves_that_lose_promised_commands_for_five_seconds_after_a_cut_went_unnoticed(self) -> None:
        self.assertEqual(self.broken(with_a_cut_antenna(slice(10))), ["unnoticed"])

    def test_misses_within_two_seconds_of_a_cut_and_stray_later_ones_are_no_breach(self) -> None:
        self.assertEqual(self.broken(with_a_cut_antenna(slice(6))), [])

    def test_valves_that_were_marked_after_a_cut_are_no_breach(self) -> None:
        record = with_a_cut_antenna(slice(10))
        for flow in record.flows:
            mark(flow, (FAULT_S + 2) * SECOND, 10 * SECOND)
        self.assertEqual(self.broken(record), [])

    def test_a_deaf_valve_must_be_marked_within_two_seconds(self) -> None:
        for late_us, broken in ((0, []), (1, ["unnoticed"])):
            record = slow_valves()
            record.add_event("loss", FAULT_S + 1, 5, 'devices = ["V0"]\ndrop = 1.0')
            mark(record.flows[0], (FAULT_S + 3) * SECOND + late_us, 5 * SECOND)
            self.assertEqual(self.broken(record), broken)
