"""Plays the small plants of this folder on many seeds."""
import json
from pathlib import Path
from typing import Any

from program import ProgramTest
from seed_search import play_all

CASES = Path(__file__).resolve().parent
SEEDS = range(1, 21)


class CaseTest(ProgramTest):
    options: tuple[str, ...] = ()

    def report(self, plant: Path, seed: int) -> dict[str, Any]:
        report: dict[str, Any] = json.loads(
            self.punctual("sim", plant, plant / "scenarios/s.toml", f"--seed={seed}", "--json", *self.options))
        self.assertEqual(report["broken"], {}, f"seed {seed}")
        return report

    def reports(self, plant: Path) -> list[dict[str, Any]]:
        """One for each of the seeds, which run side by side."""
        return play_all(lambda seed: self.report(plant, seed), SEEDS)

    def expect(self, case: str | Path, share: float = 0, valves: float = 0, median_under_ms: float = 0) -> None:
        for seed, report in zip(SEEDS, self.reports(CASES / case), strict=True):
            with self.subTest(seed=seed):
                self.assertGreaterEqual(report["promised_share"], share)
                if valves:
                    self.assertGreaterEqual(report["by_priority"]["0"], valves)
                if median_under_ms:
                    self.assertLess(report["delay_ms"]["p50"], median_under_ms)
