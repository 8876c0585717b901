"""tools/make_figures.py on a tiny site, in a checkout without the earlier commits."""
import csv
import json
import os
import sys
from pathlib import Path
from unittest import mock

from figures.first_version import KeptFigures
from figures.jobs import BASELINES_COMMIT, FIRST_VERSION, Job, Run
from figures.tables import PROMISED_SHARE
from program import SOURCE, ProgramTest


class CommandTest(ProgramTest):
    def setUp(self) -> None:
        super().setUp()
        self.enterContext(mock.patch.dict(os.environ, GIT_DIR=str(self.scratch)))
        self.plant, self.page = self.scratch / "tiny", self.scratch / "docs/figures.md"
        self.call(sys.executable, SOURCE / "tools/make_plant.py", "site", self.plant, "--devices=20")

    def figures(self, *parts: str, program: str | Path = os.environ["PUNCTUAL"], status: int = 0) -> str:
        return self.call(sys.executable, SOURCE / "tools/make_figures.py", "--plant", self.plant, "--docs=docs",
                         "--cache=cache", "--seeds=2", "--jobs=2", "--settle=1",
                         "--punctual", program, "--parts", *parts, status=status)

    def program(self, script: str) -> Path:
        file = self.scratch / "changed-program"
        file.write_text(f"#!/bin/sh\n{script}\n")
        file.chmod(0o755)
        return file

    def test_parts_fill_the_page_and_a_second_call_runs_nothing(self) -> None:
        self.page.parent.mkdir()
        self.page.write_text("Before.\n<!-- figures: stale -->\nOld.\n<!-- end: stale -->\nAfter.\n")
        self.assertIn("1 of ", self.figures("stale", "overhead", "valves", "priorities", "capacity"))
        page = self.page.read_text()
        self.assertRegex(page, r"(?s)^Before\.\n.*\| tiny \| punctual \|.*After\.\n")
        self.assertNotIn("Old.", page)
        for plot in ("stale-bounds", "overhead", "capacity"):
            self.assertTrue((self.page.parent / f"figures/{plot}.png").exists())
        self.assertNotIn("1 of ", self.figures("stale"))
        self.assertEqual(self.page.read_text(), page)

    def test_kept_figures_stand_in_for_the_first_version(self) -> None:
        scenario = self.plant / "scenarios/quiet.toml"
        summary = json.loads(self.punctual("sim", self.plant, scenario, "--json")) | {"promised_share": 0.123}
        KeptFigures(self.page.parent / "figures/first-version.json").keep(Job(FIRST_VERSION[0], self.plant, scenario),
                                                                          summary)
        self.assertIn("There is no commit e4936cc", self.figures("scenarios"))
        self.assertRegex(self.page.read_text(), r"promised share \| ≥ 0.98 .* \| 0.123 \|\n")
        self.assertRegex(self.page.read_text(), r"promised share \| ≥ 0.95 .* \| not run \|\n")

    def test_the_headline_gives_each_sites_worst_layout_and_its_better_baseline(self) -> None:
        (self.scratch / "summary.json").write_text(self.punctual("sim", self.plant, "--json"))
        program = self.program(f"""case "$*" in
            *skid*radios=2*"router etx"*) share=0.6;;
            *router*) share=0.5;;
            *skid-2*radios=2*--settle=1*) share=0.2;;
            *skid*radios=2*--settle=1*) share=0.3;;
            *skid*radios=2*) share=0.1;;
            *) share=0.5;;
            esac
            sed 's/"promised_share": [0-9.]*/"promised_share": '$share/ '{self.scratch}/summary.json'""")
        self.page.parent.mkdir()
        baselines = self.scratch / "cache" / BASELINES_COMMIT
        baselines.mkdir(parents=True)
        (baselines / "punctual").symlink_to(program)
        readme = self.page.with_name("README.md")
        readme.write_text("Before.\n<!-- figures: sites -->\nOld.\n<!-- end: sites -->\nAfter.\n")
        self.figures("stale", "--headline", "--kinds=skid", "--site-seeds", "1", "2", program=program)
        self.assertRegex(readme.read_text(), r"(?s)^Before\.\n.* of layouts 1, 2 .*Measured at commit.*After\.\n")
        self.assertRegex(readme.read_text(), r"\| skid \| 2 \| 0.200, \S+ \| 0.100, \S+ \| 0.600, \S+ \|")
        self.assertRegex(readme.read_text(), r"\| skid \| 8 \| 0.500, ")
        self.assertIn("| 1.00 times |", readme.read_text())
        self.assertIn("| skid | 2 | punctual | settled | 0.200 (0.300) |", self.page.read_text())
        self.assertNotIn("figures: stale", self.page.read_text())

    def test_a_broken_promise_is_listed(self) -> None:
        breach = '"broken": {"late": {"count": 7}}'
        program = self.program(f"""'{os.environ["PUNCTUAL"]}' "$@" | sed 's/"broken": {{}}/{breach}/'""")
        self.figures("stale", program=program, status=1)
        self.assertIn("(punctual, seed 1) | `late` × 7", self.page.read_text())

    def test_a_failed_run_is_listed(self) -> None:
        self.figures("stale", "radios", "overhead", program=self.program("echo it crashed >&2; exit 3"), status=2)
        self.assertIn("(punctual, seed 2) | exit status 3: it crashed", self.page.read_text())
        self.assertNotIn("| met |\n", self.page.read_text())

    def test_the_worst_seed_decides_and_a_broken_promise_voids_it(self) -> None:
        good, poor = (Run({"promised_share": share}, self.scratch) for share in (0.99, 0.9))
        broken = Run({"promised_share": 1, "broken": {"late": {}}}, self.scratch)
        self.assertEqual(PROMISED_SHARE.judged(0.95, [good]), ["≥ 0.95", "0.990", "met"])
        self.assertEqual(PROMISED_SHARE.judged(0.95, [good, poor]), ["≥ 0.95", "0.900 (0.990)", "**missed**"])
        self.assertEqual(PROMISED_SHARE.judged(0.95, [good, broken])[2], "**missed** (a promise broke)")

    def test_a_trace_shows_a_relay_at_work_and_leaves_the_run_as_it_is(self) -> None:
        self.call(sys.executable, SOURCE / "tools/make_plant.py", "line", "line", "--hops=4", "--spacing-m=24")
        self.punctual("sim", "line", "--record=plain")
        self.punctual("sim", "line", "--record=traced", "--trace=PT-1", "--trace=PV-4")
        self.assertEqual(*((self.scratch / record / "delivered.csv").read_text() for record in ("plain", "traced")))
        rows = list(csv.DictReader((self.scratch / "traced/relays.csv").read_text().splitlines()))
        relay, valve = (sum(int(row["message_bytes"]) for row in rows if row["device"] == name)
                        for name in ("PT-1", "PV-4"))
        self.assertGreater(relay, valve)
        self.assertGreater(valve, 0)
        self.assertGreater(max(int(row["queue_max"]) for row in rows), 0)
        self.assertIn("GW-1", self.punctual("sim", "line", "--record=traced", "--trace=GW-1", status=2))
