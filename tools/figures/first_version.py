"""The first version: its figures as they are kept in the repository, and its program for any that are missing."""
import json
import subprocess
import tempfile
from pathlib import Path

from figures.jobs import TOOLS, Job, Summary, headline

COMMIT = "e4936cc"
FORMAT = 1


class KeptFigures:
    """They are found by a job's inputs, so a changed plant or scenario is measured again."""

    def __init__(self, file: Path) -> None:
        self.file = file
        self.runs: dict[str, Summary] = {}
        if file.exists():
            kept = json.loads(file.read_text())
            if kept["version"] != FORMAT:
                raise ValueError(f"{file} has version {kept['version']}, and only {FORMAT} is known")
            self.runs = kept["runs"]

    def find(self, job: Job) -> Summary | None:
        return self.runs.get(job.key())

    def keep(self, job: Job, summary: Summary) -> None:
        self.runs = {key: run for key, run in self.runs.items() if run["run"] != str(job)}
        self.runs[job.key()] = {"run": str(job)} | headline(summary)
        lines = ",\n".join(f'"{key}": {json.dumps(run)}'
                           for key, run in sorted(self.runs.items(), key=lambda item: str(item[1]["run"])))
        self.file.parent.mkdir(parents=True, exist_ok=True)
        self.file.write_text(f'{{"version": {FORMAT}, "commit": "{COMMIT}", "runs": {{\n{lines}\n}}}}\n')


def build(program: Path, cores: int) -> bool:
    """Leaves that commit's program at `program`. False if this checkout does not have the commit."""
    if program.exists():
        return True
    source = subprocess.run(["git", "-C", TOOLS.parent, "archive", COMMIT], capture_output=True, check=False)
    if source.returncode != 0:
        return False
    print(f"Building the first version, {COMMIT}.", flush=True)
    with tempfile.TemporaryDirectory(dir=program.parent) as folder:
        subprocess.run(["tar", "-x"], input=source.stdout, cwd=folder, check=True)
        for step in (["-G", "Ninja", "-B", "build"], ["--build", "build", "-j", str(cores), "--target", "punctual"]):
            subprocess.run(["cmake", *step], cwd=folder, check=True, stdout=subprocess.DEVNULL)
        Path(folder, "build/bin/punctual").rename(program)
    return True
