"""Runs jobs side by side, and remembers each result by the hash of the program and of the job's inputs."""
import functools
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import tomllib
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from figures import first_version, old_programs
from figures.jobs import PUNCTUAL, Job, Run, digest
from plantgen.files import read_plant

KEPT_TABLES = ("flows.csv", "timeline.csv", "relays.csv")


@functools.cache
def messages_in(plant: Path, scenario_file: Path) -> float:
    scenario = tomllib.loads(scenario_file.read_text())
    duration_s = float(scenario["duration_s"])
    alarms = [event for event in scenario.get("event", []) if event["type"] == "alarm"]
    return 1000 * (duration_s * sum(1 / flow.period_ms for flow in read_plant(plant).flows)
                   + sum(float(len(alarm["flows"]) * alarm.get("for_s", duration_s) / alarm["period_ms"])
                         for alarm in alarms))


def rough_cost(job: Job) -> float:
    """The baselines send more frames for each message, and forcing flows takes two runs and two audits."""
    return (messages_in(job.plant, job.scenario) * (1 if job.contender == PUNCTUAL else 2)
            * (4 if job.forces_flows else 1))


class Lab:
    def __init__(self, program: Path, cache: Path, kept: first_version.KeptFigures, cores: int) -> None:
        self.cache, self.kept, self.cores = cache, kept, cores
        self.failures: dict[Job, str] = {}
        # A copy, so that a build during the runs can't mix two programs.
        cache.mkdir(parents=True, exist_ok=True)
        copy = Path(shutil.copy(program, cache / f"copy-{os.getpid()}"))
        self.program_hash = digest.__wrapped__(copy)
        (cache / self.program_hash).mkdir(exist_ok=True)
        self.program = copy.replace(cache / self.program_hash / "punctual")
        self._lock = threading.Lock()
        self._children: set[int] = set()
        self._stopping = False

    def find(self, job: Job) -> Run | None:
        folder = self._folder(job)
        if job.contender.first_version:
            summary = self.kept.find(job)
            return Run(summary, folder) if summary else None
        return Run(json.loads((folder / "result.json").read_text()), folder) if folder.exists() else None

    def runs(self, jobs: Iterable[Job]) -> list[Run]:
        """All or none, since the worst of some could hide a worse one."""
        found = [self.find(job) for job in jobs]
        return [run for run in found if run] if all(found) else []

    def run(self, jobs: Iterable[Job]) -> None:
        """Longest first. A job that fails goes into `failures`, and the others go on."""
        waiting = [job for job in dict.fromkeys(jobs) if not self.find(job) and job not in self.failures]
        for commit in sorted({job.contender.commit for job in waiting} - {""}):
            if not old_programs.build(commit, self._program(commit), self.cores):
                print(f"There is no commit {commit}, so its runs are left out.")
                waiting = [job for job in waiting if job.contender.commit != commit]
        began = time.monotonic()
        with ThreadPoolExecutor(self.cores) as pool:
            futures = {pool.submit(self._run_one, job): job for job in sorted(waiting, key=rough_cost, reverse=True)}
            try:
                for count, future in enumerate(as_completed(futures), 1):
                    print(f"{time.monotonic() - began:4.0f} s, {count} of {len(futures)}: {futures[future]}"
                          f"{future.result()}", flush=True)
            except BaseException:
                pool.shutdown(wait=False, cancel_futures=True)
                self._stop()
                raise

    def _program(self, commit: str) -> Path:
        return self.cache / commit / "punctual" if commit else self.program

    def _folder(self, job: Job) -> Path:
        return self._program(job.contender.commit).parent / job.key()

    def _stop(self) -> None:
        with self._lock:
            self._stopping = True
            for child in self._children:
                os.killpg(child, signal.SIGTERM)

    def _run_one(self, job: Job) -> str:
        """Gives what there is to remark on."""
        with tempfile.TemporaryDirectory(dir=self.cache) as scratch:
            record, result = Path(scratch, "record"), Path(scratch, "result")
            command = job.command(self._program(job.contender.commit), record)
            with self._lock:
                if self._stopping:
                    return ""
                child = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
                                         env=os.environ | {"TMPDIR": scratch}, process_group=0)
                self._children.add(child.pid)
            output, errors = child.communicate()
            with self._lock:
                self._children.remove(child.pid)
                if child.returncode not in (0, 1) or not output:
                    self.failures[job] = f"exit status {child.returncode}: {errors.strip()[-300:]}"
                    return f" FAILED with {self.failures[job]}"
                summary = json.loads(output)
                if job.contender.first_version:
                    self.kept.keep(job, summary)
                elif not self._folder(job).exists():
                    result.mkdir()
                    (result / "result.json").write_text(output)
                    for table in filter(Path.exists, (record / name for name in KEPT_TABLES)):
                        table.rename(result / table.name)
                    result.rename(self._folder(job))
        return f" BROKE {', '.join(summary['broken'])}" if summary.get("broken") else ""
