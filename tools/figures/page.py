"""Keeps each part's results in a JSON file, and writes them into the page and the README between their markers."""
import json
import re
from dataclasses import asdict
from pathlib import Path

from figures.jobs import Summary
from figures.tables import MET, MISSED, Table

FORMAT = 1


class Page:
    def __init__(self, docs: Path, readme: Path) -> None:
        self.page, self.data, self.readme = docs / "figures.md", docs / "figures" / "figures.json", readme
        self.parts: dict[str, Summary] = {}
        if self.data.exists() and (kept := json.loads(self.data.read_text()))["version"] == FORMAT:
            self.parts = kept["parts"]

    def replace(self, part: str, tables: list[Table], runs: dict[str, Summary], measured_at: str) -> None:
        self.parts[part] = {"measured_at": measured_at, "tables": [asdict(table) for table in tables], "runs": runs}

    def overview(self) -> list[Table]:
        counts = Table("Targets", ["part", "met", "missed", "no figure", "runs", "measured at"])
        troubles = Table("Every run that broke a promise or failed", ["run", "what happened"])
        runs: dict[str, Summary] = {}
        for name, part in sorted(self.parts.items()):
            judged = [row[column] for table in part["tables"] for row in table["rows"]
                      for column, title in enumerate(table["header"]) if title == "verdict"]
            met, missed = (sum(cell.startswith(verdict) for cell in judged) for verdict in (MET, MISSED))
            counts.add(name, met, missed, len(judged) - judged.count("") - met - missed, len(part["runs"]),
                       part["measured_at"])
            runs |= {label: run for label, run in part["runs"].items() if run.get("broken") or "failure" in run}
        for label, run in sorted(runs.items(), key=lambda item: ("(punctual" not in item[0], item[0])):
            broken = ", ".join(f"`{rule}` × {breach['count']}" for rule, breach in run.get("broken", {}).items())
            troubles.add(label, broken or " ".join(run["failure"].split()))
        if not troubles.rows:
            troubles.add("none", "")
        return [counts, troubles]

    def write(self) -> None:
        self.data.parent.mkdir(parents=True, exist_ok=True)
        text = json.dumps({"version": FORMAT, "parts": self.parts}, ensure_ascii=False)
        # A line for each run and each table, so that the history shows what moved.
        self.data.write_text(re.sub(r'("[^"]+, seed \d+\)[^"]*": |\{"title": )', r"\n\1", text) + "\n")
        counts, troubles = self.overview()
        plots = self.data.parent.name
        fill(self.page, {"overview": counts.markdown(plots), "broken": troubles.markdown(plots)} | self.sections(False))
        fill(self.readme, self.sections(True))

    def sections(self, in_readme: bool) -> dict[str, str]:
        sections = {}
        for name, part in self.parts.items():
            tables = (Table(**table) for table in part["tables"])
            if texts := [table.markdown(self.data.parent.name) for table in tables if table.in_readme == in_readme]:
                sections[name] = "\n".join([*texts, f"Measured at {part['measured_at']}.\n"])
        return sections


def fill(file: Path, sections: dict[str, str]) -> None:
    """A section that has no markers yet goes at the end."""
    text = file.read_text() if file.exists() else "# Figures\n"
    for name, body in sections.items():
        begin, end = f"<!-- figures: {name} -->\n", f"<!-- end: {name} -->\n"
        before, _, rest = text.partition(begin)
        text = f"{before}{begin}{body}\n{end}{rest.partition(end)[2]}"
    file.write_text(text)
