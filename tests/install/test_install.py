"""What is installed works away from the checkout and the build folder."""
import csv
import json
import os
import re
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any
from unittest import mock

from program import SOURCE, ProgramTest

BUILD = Path(os.environ["PUNCTUAL_BUILD"])
# Made by 0.1.0: a small plant, its state after 14 s with a controller and a revoked client, what `stored`, `history`
# and `modbus --map` then printed, and that release's example. The keys in it have never served anything else.
RELEASED = SOURCE / "tests/install/release-0.1.0.tar.xz"
# Likewise by f5a17a5, which had the same number, after `apply` had removed a sensor.
RELEASED_LATER = SOURCE / "tests/install/release-f5a17a5.tar.xz"
# Likewise by 0.2.0, after `apply` had removed a sensor and added another.
RELEASED_0_2_0 = SOURCE / "tests/install/release-0.2.0.tar.xz"
# Likewise by 779c9f2a. Its controller was killed after the gateways had stopped, and left its marks in its folder.
RELEASED_WITH_UNSENT_ROWS = SOURCE / "tests/install/release-779c9f2a.tar.xz"
# Likewise, after `apply` had replaced a sensor and outages of the air had spent the budgets of two strict flows.
RELEASED_WITH_SPENT_BUDGETS = SOURCE / "tests/install/release-779c9f2a-spent.tar.xz"
# Likewise by 0.4.0, after its valve had failed safe and the plant had been stopped and started again.
RELEASED_0_4_0 = SOURCE / "tests/install/release-0.4.0.tar.xz"


def take_earlier_dates(before: list[dict[str, Any]], now: list[dict[str, Any]]) -> int:
    """Of two gateways' copies of a row, earlier releases gave either, and this one gives the earlier. Returns how many
    rows of `before` that changes."""
    copies = {(row["flow"], row["serial"]): row for row in now}
    redated = [(row, copy) for row in before if (copy := copies[row["flow"], row["serial"]])["time"] < row["time"]]
    for row, copy in redated:
        row.update(time=copy["time"], uncertainty_ms=copy["uncertainty_ms"])
    return len(redated)


class Installed(ProgramTest):
    def setUp(self) -> None:
        super().setUp()
        # A run notes boot counts there, by which the next would know the released state for a backup.
        self.enterContext(mock.patch.dict(os.environ, XDG_STATE_HOME=str(self.scratch / "home")))

    def start(self, log: Path, *command: str | Path) -> subprocess.Popen[bytes]:
        with open(log, "wb") as stream:
            process = self.enterContext(subprocess.Popen(command, cwd=self.scratch, stdout=stream, stderr=stream))
        self.addCleanup(process.terminate)
        return process

    def wait_for(self, pattern: str, log: Path, process: subprocess.Popen[bytes]) -> None:
        give_up = time.monotonic() + 120
        while not re.search(pattern, log.read_text()):
            self.assertTrue(process.poll() is None and time.monotonic() < give_up, log.read_text())
            time.sleep(0.1)

    def install(self) -> Path:
        self.call("cmake", "--install", BUILD, "--prefix", self.scratch / "prefix")
        return self.scratch / "prefix"

    def build(self, project: Path, prefix: Path) -> None:
        self.call("cmake", "-G", "Ninja", "-S", project, "-B", project / "build", f"-DCMAKE_PREFIX_PATH={prefix}")
        self.call("cmake", "--build", project / "build")

    def test_a_separate_project_builds_a_controller_that_moves_a_valve(self) -> None:
        prefix = self.install()
        for file in prefix.rglob("*.cmake"):
            self.assertNotIn(str(SOURCE), file.read_text())
        project = shutil.copytree(prefix / "share/punctual/examples/minimal_controller", self.scratch / "project")
        self.assertLess(len((project / "main.cpp").read_text().splitlines()), 30)
        self.build(project, prefix)

        self.call(prefix / "bin/punctual", "init", "plant")
        log = self.scratch / "plant.log"
        plant = self.start(log, prefix / "bin/punctual", "run", "plant", "--state", "state")
        self.wait_for("is running", log, plant)
        log = self.scratch / "controller.log"
        controller = project / "build/minimal_controller", "state/clients/operator", "PT-101.PV", "PV-101.OUT"
        self.wait_for("confirmed", log, self.start(log, *controller))

    def test_the_first_releases_state_opens_whole_and_its_example_controller_works(self) -> None:
        self.upgrade(RELEASED)

    def test_the_second_releases_state_opens_whole_and_its_example_controller_works(self) -> None:
        self.upgrade(RELEASED_LATER)

    def test_the_third_releases_state_opens_whole_and_its_example_controller_works(self) -> None:
        self.upgrade(RELEASED_0_2_0)

    def test_the_revised_releases_state_opens_whole_with_the_rows_that_its_controller_had_not_sent(self) -> None:
        self.upgrade(RELEASED_WITH_UNSENT_ROWS)
        reader = "--json", "--access", "state/clients/hmi"
        status = [json.loads(row) for row in self.punctual("history", "--kind", "status", *reader).splitlines()]
        marked = {row["flow"] for row in status if row["state"] == "degraded" and "no gateway" in row["reason"]}
        self.assertEqual(marked, {"PT-1.PV", "PT-3.PV", "PT-4.PV", "PV-1.OUT"})
        gateways = [json.loads(row) for row in self.punctual("history", "--kind", "gateways", *reader).splitlines()]
        self.assertEqual({row["gateway"] for row in gateways if row["state"] == "lost"}, {"GW-1", "GW-2", "GW-3"})
        self.assertEqual(list(self.scratch.glob("state/clients/*/*.unsent")), [])

    def test_the_revised_releases_spent_budgets_stay_spent(self) -> None:
        self.upgrade(RELEASED_WITH_SPENT_BUDGETS, receipts_stored_twice=5)
        log = self.scratch / "strict.log"
        controller = self.start(log, os.environ["PUNCTUAL"], "controller", "PT-3.PV", "PV-1.TRIP", "--state", "state")
        for flow, left in ("PT-3.PV", 6), ("PV-1.TRIP", 1):
            self.wait_for(rf"{flow} +is refused: {left} of the 16 misses allowed", log, controller)
        self.assertNotIn("admitted", log.read_text())

    def test_the_fourth_releases_state_opens_whole_and_its_example_controller_works(self) -> None:
        self.upgrade(RELEASED_0_4_0)

    def numbering(self) -> dict[str, Any]:
        numbering = json.loads((self.scratch / "state/numbering.json").read_text())
        return {kind: numbering[kind] for kind in ("addresses", "flows")}

    def upgrade(self, release: Path, receipts_stored_twice: int = 0) -> None:
        prefix = self.install()
        self.call("tar", "xf", release)
        # Unpacking makes a copy of each gateway's folder, which its mark shows. Two copies at once are a possible loss.
        for mark in self.scratch.glob("state/gateways/GW-[12]/folder.mark"):
            mark.unlink()
        numbering = self.numbering()
        fences = {file: int(file.read_text().split()[-1]) for file in self.scratch.glob("state/devices/*.fence")}
        fence_lines = {file: file.read_text().splitlines()[2:] for file in self.scratch.glob("state/devices/*.boot")}
        self.build(self.scratch / "minimal_controller", prefix)
        for gateway in "GW-1", "GW-2", "GW-3":
            self.assertEqual(self.punctual("stored", f"state/gateways/{gateway}"),
                             (self.scratch / f"stored/{gateway}.csv").read_text())

        log = self.scratch / "plant.log"
        plant = self.start(log, prefix / "bin/punctual", "run", "plant", "--state", "state")
        self.wait_for("is running", log, plant)
        for file, serial in fences.items():
            address, flow, _ = file.name.split(".")
            self.wait_for(f"{flow:<10} {serial:020}", file.with_name(f"{address}.boot"), plant)
        reader = "--access", "state/clients/hmi"
        log = self.scratch / "watch.log"
        self.wait_for('"reading"', log, self.start(log, prefix / "bin/punctual", "watch", "PT-1.PV", "--json", *reader))
        for file, lines in fence_lines.items():
            self.assertLessEqual(set(lines), set(file.read_text().splitlines()))
        log = self.scratch / "controller.log"
        controller = "minimal_controller/build/minimal_controller", "state/clients/operator", "PT-1.PV", "PV-1.OUT"
        self.wait_for("confirmed", log, self.start(log, *controller))

        for kind in "readings", "commands", "receipts", "status":
            before = list(map(json.loads, (self.scratch / f"history/{kind}.jsonl").read_text().splitlines()))
            now = list(map(json.loads, self.punctual("history", "--kind", kind, "--json", *reader).splitlines()))
            for row in now if release != RELEASED_0_4_0 else []:
                row.pop("quality", None)  # Earlier releases did not print it.
            if release == RELEASED_0_4_0:
                before.sort(key=lambda row: str(row["time"]))  # Its exports were out of order after a restart.
            if kind == "receipts":
                self.assertEqual(take_earlier_dates(before, now), receipts_stored_twice)
            # It printed flow by flow, where rows now come in order of time. Each flow's own order must be the same.
            self.assertEqual(*(sorted((row for row in rows if row in before), key=lambda row: str(row["flow"]))
                               for rows in (now, before)))
        self.assertEqual(*(
            [(row["flow"], row["unit"], row["value_address"]) for row in csv.DictReader(table.splitlines())]
            for table in (self.punctual("modbus", "--map", *reader), (self.scratch / "registers.csv").read_text())))
        self.assertIn("revoked", self.punctual("watch", "--for", "1", "--access", "state/clients/gone", status=3))

        # Every sensor's key still works, and no name loses its number to a new one.
        sensors = {row["flow"] for row in csv.DictReader((self.scratch / "plant/flows.csv").read_text().splitlines())
                   if row["direction"] == "up"}
        events = map(json.loads, self.punctual("watch", "--for", "5", "--json", *reader).splitlines())
        self.assertEqual({event["flow"] for event in events if event["event"] == "reading"}, sensors)
        with open(self.scratch / "plant/flows.csv", "a") as flows:
            flows.write("PV-1.B,PV-1,down,250,500,0.9\n")
        self.punctual("apply", "plant", "--state", "state")
        numbering["flows"]["pv-1.b"] = len(numbering["flows"])
        self.assertEqual(self.numbering(), numbering)

    def test_the_demo_runs_from_the_debian_package(self) -> None:
        self.call("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", self.scratch)
        package = next(self.scratch.glob("punctual_*.deb"))
        self.assertIn("libsqlite3-0", self.call("dpkg-deb", "--field", package, "Depends"))
        self.call("dpkg-deb", "--extract", package, "root")
        pilot = self.scratch / "root/usr/share/punctual/plants/pilot"
        report = json.loads(self.call("root/usr/bin/punctual", "run", pilot, pilot / "scenarios/demo.toml", "--json"))
        self.assertTrue(report["promises_kept"])
        self.assertGreater(report["promised_share"], 0)
