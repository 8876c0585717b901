"""The first version's figures, as they are kept in the repository."""
import json
from pathlib import Path

from figures.jobs import FIRST_COMMIT, Job, Summary, headline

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
        self.file.write_text(f'{{"version": {FORMAT}, "commit": "{FIRST_COMMIT}", "runs": {{\n{lines}\n}}}}\n')
