"""The product's report and the audit, which share no code, agree on every count, example and figure."""
import json
import os
import random
import subprocess
import tempfile
import unittest
from collections import Counter
from pathlib import Path
from typing import Any

import audit
from damage import DAMAGES, lose, mark
from made_up_record import SECOND, sound_record

RULES = {"window", "overpromised", "relapsing", "late", "duplicate", "altered", "reordered", "false_receipt", "silent",
         "unnoticed", "undecided", "no_reason", "flicker", "bad_state", "unreplicated", "bad_record"}
SEEDS = int(os.environ.get("PUNCTUAL_DAMAGE_SEEDS", "150"))


def punctual(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([os.environ["PUNCTUAL"], *map(str, arguments)], capture_output=True, text=True, check=False)


class AgainstAudit(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.paths = self.folder / "plant", self.folder / "scenario.toml", self.folder / "record"
        self.maxDiff = None

    def agreed(self, result: subprocess.CompletedProcess[str], paths: tuple[Path, Path, Path]) -> dict[str, Any]:
        expected: dict[str, Any] = audit.audit(*paths)
        self.assertEqual(result.returncode, 1 if expected["broken"] else 0, result.stderr)
        report = json.loads(result.stdout)
        self.assertEqual({key: report[key] for key in expected}, expected)
        return expected

    def test_a_sound_record_keeps_every_promise(self) -> None:
        sound_record(random.Random(0)).write(self.folder)
        figures = self.agreed(punctual("report", *self.paths, "--json"), self.paths)
        self.assertEqual((figures["broken"], figures["promised_share"]), ({}, 1))

    def test_simulated_runs(self) -> None:
        pilot = Path(__file__).resolve().parents[2] / "plants" / "pilot"
        for name in ("alarm", "faults", "two-disks"):
            paths = pilot, pilot / "scenarios" / f"{name}.toml", self.folder / name
            with self.subTest(name):
                figures = self.agreed(punctual("sim", *paths[:2], "--record", paths[2], "--json"), paths)
                self.assertGreater(figures["offered_per_s"], 100)

    def test_damaged_records(self) -> None:
        broken: Counter[str] = Counter()
        for seed in range(SEEDS):
            rng = random.Random(seed)
            record = sound_record(rng)
            for harm in rng.choices(DAMAGES, k=rng.choice((1, 4, 12))):
                harm(record, rng.choice(record.flows), rng)
            record.write(self.folder)
            with self.subTest(seed=seed):
                broken.update(self.agreed(punctual("report", *self.paths, "--json"), self.paths)["broken"].keys())
        self.assertEqual(set(broken), RULES)

    def test_total_loss_must_be_marked_2_s_after_the_first_miss_was_due(self) -> None:
        for late_us, broken in ((0, []), (1, ["silent"])):
            record = sound_record(random.Random(0))
            flow = record.flows[2]
            lose(flow, {payload for _, payload in flow.sent[1000:1050]})
            mark(flow, flow.sent[1000][0] + flow.deadline_ms * 1000 + 2 * SECOND + late_us, 4 * SECOND)
            record.write(self.folder)
            self.assertEqual(list(self.agreed(punctual("report", *self.paths, "--json"), self.paths)["broken"]), broken)

    def test_a_bad_row_is_named_by_file_and_line(self) -> None:
        for row, cause in (("nobody,5,00ff00ff", 'the plant has no flow "nobody"'), ("fast.PV,soon,00ff00ff", "soon"),
                           ("fast.PV,5,xyz", "hex"), ('"fast.PV,5,00', "never closed")):
            sound_record(random.Random(0)).write(self.folder)
            (self.paths[2] / "delivered.csv").write_text(f"flow,t_us,payload\n{row}\n")
            result = punctual("report", *self.paths)
            self.assertEqual(result.returncode, 2)
            self.assertRegex(result.stderr, f"delivered.csv:2: .*{cause}")
