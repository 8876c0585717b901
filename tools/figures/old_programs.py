"""Builds the program of an earlier commit, so that a baseline stays as strong as it was."""
import subprocess
import tempfile
from pathlib import Path

from figures.jobs import TOOLS


def build(commit: str, program: Path, cores: int) -> bool:
    """Leaves that commit's program at `program`. False if this checkout does not have the commit."""
    if program.exists():
        return True
    source = subprocess.run(["git", "-C", TOOLS.parent, "archive", commit], capture_output=True, check=False)
    if source.returncode != 0:
        return False
    print(f"Building commit {commit}.", flush=True)
    program.parent.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(dir=program.parent) as folder:
        subprocess.run(["tar", "-x"], input=source.stdout, cwd=folder, check=True)
        for step in (["-G", "Ninja", "-B", "build"], ["--build", "build", "-j", str(cores), "--target", "punctual"]):
            subprocess.run(["cmake", *step], cwd=folder, check=True, stdout=subprocess.DEVNULL)
        Path(folder, "build/bin/punctual").rename(program)
    return True
