"""This build is installed over a running release 0.3.0, by the changelog's steps."""
import json
import os
import signal
import subprocess
import time
import unittest
from pathlib import Path
from unittest import mock

from live_plant import FLOWS, ServingTest, children_of, eventually
from program import SOURCE

SPENT = "too few for an outage"
OTHER_WIRE = "run one release in the whole plant"
COMMIT = "2f959196"
FOLDER = Path(os.environ["PUNCTUAL_BUILD"]) / "release-0.3.0"
RELEASED = FOLDER / "build/bin/punctual"


def setUpModule() -> None:
    archive = subprocess.run(["git", "-C", SOURCE, "archive", COMMIT], capture_output=True)
    if archive.returncode != 0:
        raise unittest.SkipTest("this copy of the source has no history, from which to build the release")
    FOLDER.mkdir(exist_ok=True)
    subprocess.run(["tar", "-x", "-C", FOLDER], input=archive.stdout, check=True)
    quick = Path(__file__).with_name("quick_build.cmake")
    subprocess.run(["cmake", "-G", "Ninja", "-B", "build", f"-DCMAKE_PROJECT_Punctual_INCLUDE={quick}"], cwd=FOLDER,
                   stdout=subprocess.DEVNULL, check=True)
    subprocess.run(["nice", "-n", "19", "ninja", "--quiet", "-j", os.environ["PUNCTUAL_JOBS"], "-C", "build",
                    "bin/punctual"], cwd=FOLDER, check=True)


class RunningRelease(ServingTest):
    def state_of(self, flow: str) -> tuple[str, str]:
        """The state and its reason, as the controller that runs has them."""
        status = [line for line in self.attempt("watch", flow, "--for", "1") if line["event"] == "status"]
        return (status[-1]["state"], status[-1]["reason"]) if status else ("", "")

    def rows(self, kind: str) -> set[tuple[str, int, str]]:
        found = map(json.loads, self.punctual("history", "--kind", kind, "--json").splitlines())
        return {(row["flow"], row["serial"], row["payload"]) for row in found}

    def fences(self) -> list[int]:
        """The valve's, which follow the count in its boot counter's file."""
        return [int(line.split()[-1]) for line in (self.state / "devices/6.boot").read_text().splitlines()[2:]]

    def spend_the_strict_flows_budget(self, run: subprocess.Popen[str]) -> None:
        air = children_of(run)["air"]
        os.kill(air, signal.SIGSTOP)
        time.sleep(4)
        os.kill(air, signal.SIGCONT)
        eventually(lambda: SPENT in self.state_of("PT-3.PV")[1])
        eventually(lambda: self.state_of("PV-1.OUT")[0] == "admitted")

    def test_rows_budgets_fences_and_revocations_stay_whole(self) -> None:
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-3,up,200,500,0.9", "PT-3,up,200,500,0.992"))
        with mock.patch.dict(os.environ, PUNCTUAL=str(RELEASED)):
            run = self.run_plant()
            kept, revoked = (self.punctual("credential", name).strip() for name in ("kept", "revoked"))
            self.punctual("credential", "revoked", "--revoke")
            controller = self.start_controller()
            self.spend_the_strict_flows_budget(run)
            self.finish(controller, interrupt=True)
            self.punctual("send", "PV-1.OUT", "7", "--take-over")
            rows = {kind: self.rows(kind) for kind in ("readings", "receipts", "commands")}

        self.punctual("check", self.plant)
        self.assertIn(OTHER_WIRE, self.punctual("watch", "--for", "1", "--access", kept, status=3))
        self.assertIn(OTHER_WIRE, self.punctual("apply", self.plant, status=3))
        self.finish(run, interrupt=True)
        fences = self.fences()
        run = self.run_plant()
        self.assertTrue(fences)
        self.assertEqual(self.fences(), fences)

        for kind, before in rows.items():
            self.assertTrue(before)
            self.assertLessEqual(before, self.rows(kind), kind)
        self.assertIn("revoked", self.punctual("watch", "--for", "1", "--access", revoked, status=3))
        self.assertIn("PT-1.PV", self.punctual("watch", "--for", "2", "--access", kept))
        with mock.patch.dict(os.environ, PUNCTUAL=str(RELEASED)):
            self.assertIn(OTHER_WIRE, self.punctual("watch", "--for", "1", "--access", kept, status=3))
        self.start("controller")
        for flow in "PT-1.PV", "PV-1.OUT":
            eventually(lambda: self.state_of(flow)[0] == "admitted")
        self.assertIn(SPENT, eventually(lambda: self.state_of("PT-3.PV")[1]))
        self.assertGreater(self.fences(), fences)
        self.finish(run, interrupt=True)
