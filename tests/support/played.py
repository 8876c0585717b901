"""Keeps the results of seeded runs in the build folder, so that no two tests play the same run."""
import fcntl
import hashlib
import json
import os
from collections.abc import Callable
from pathlib import Path


def once(program: Path, inputs: list[str | bytes], play: Callable[[], str]) -> str:
    """Gives what `play` gives, or gave for this build of the program and these inputs.

    `inputs` must hold all else that decides the result. A test that wants a run in progress waits for it.
    """
    folder = Path(os.environ["PUNCTUAL_BUILD"]) / "played"
    folder.mkdir(exist_ok=True)
    key = hashlib.sha256(repr([program.name, *inputs]).encode()).hexdigest()
    build = [program.stat().st_mtime_ns, program.stat().st_size]
    with open(folder / f"{key}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        kept = folder / f"{key}.json"
        if kept.exists():
            its_build, its_result = json.loads(kept.read_text())
            if its_build == build:
                return str(its_result)
        result = play()
        whole = kept.with_suffix(".new")
        whole.write_text(json.dumps([build, result]))
        whole.replace(kept)
        return result
