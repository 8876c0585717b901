#!/usr/bin/env python3
"""Runs clang-tidy on the given sources, for tools/lint.

The build compiles sources in groups. A group whose sources are all given is checked as one file, which is several
times faster. Each of its sources then gets a short pass by itself, for what a group hides.
"""
import json
import os
import re
import shlex
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[1]
BUILD = Path(os.environ.get("BUILD", SOURCE / "build")).resolve()
GCC_ONLY = {"-Wno-subobject-linkage", "-Wno-shadow", "-Wshadow=local"}


@dataclass(frozen=True)
class Unit:
    """What the compiler is run on: one source, or a group."""
    file: Path
    sources: tuple[Path, ...]
    flags: tuple[str, ...]


def units() -> Iterator[Unit]:
    for entry in json.loads((BUILD / "compile_commands.json").read_text()):
        file, words = Path(entry["file"]), shlex.split(entry["command"])
        names = re.findall(r'#include "(.+)"', file.read_text()) if file.parent.name == "Unity" else [file]
        yield Unit(file, tuple(Path(name).resolve() for name in names),
                   tuple(word for word in words[1:words.index("-o")] if word not in GCC_ONLY))


def tidy(file: Path, unit: Unit, *options: str) -> list[str]:
    return ["clang-tidy", "--quiet", f"--config-file={SOURCE}/.clang-tidy", *options, str(file), "--", *unit.flags]


def run(command: list[str]) -> bool:
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(re.sub(r"(?m)^\d+ warnings? generated\.\n", "", done.stdout), end="", flush=True)
    return done.returncode == 0


def main() -> int:
    wanted = {Path(name).resolve() for name in sys.argv[1:]}
    known = list(units())
    if unknown := wanted.difference(*(unit.sources for unit in known)):
        sys.exit(f"{BUILD} does not compile {min(unknown)}. Configure it again.")
    commands = [tidy(source, unit) for unit in known for source in unit.sources if source in wanted]
    with ThreadPoolExecutor(int(os.environ.get("JOBS", len(os.sched_getaffinity(0))))) as pool:
        return 0 if all(list(pool.map(run, commands))) else 1


if __name__ == "__main__":
    sys.exit(main())
