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
import tempfile
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[1]
BUILD = Path(os.environ.get("BUILD", SOURCE / "build")).resolve()
# From this version on, the checks skip the system's headers, which took half of their time.
CLANG, CLANG_TIDY = "clang++-22", "clang-tidy-22"
GCC_ONLY = {"-Wno-subobject-linkage", "-Wno-shadow", "-Wshadow=local"}
# These checks judge only the file that clang-tidy is given, or its #include lines, so a group hides or trips them.
OWN_FILE_CHECKS = "misc-unused-using-decls", "bugprone-suspicious-include"
MATTERS_TO_THOSE = re.compile(r"\busing\s+(?!namespace\b|enum\b)[^=;]*::[^=;]*;|#\s*include\s*.\S+\.(?!h(pp)?[\">])")
# The short passes read these once, precompiled.
COMMON_HEADERS = """algorithm array chrono cmath deque filesystem functional map memory optional ranges set span string
    unordered_map variant vector fmt/format.h gmock/gmock.h""".split()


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


def tidy(file: Path, flags: Iterable[str], checks: str = "") -> list[str]:
    """`checks` changes the list of .clang-tidy."""
    return [CLANG_TIDY, "--quiet", f"--config-file={SOURCE}/.clang-tidy", f"--checks={checks}", str(file), "--", *flags]


def precompile_common_headers(folder: Path) -> Path:
    (folder / "common.hpp").write_text("".join(f"#include <{header}>\n" for header in COMMON_HEADERS))
    subprocess.run([CLANG, "-std=c++20", "-w", "-fpch-instantiate-templates", "common.hpp", "-o", "common.pch"],
                   cwd=folder, check=True)
    return folder / "common.pch"


def short_pass(source: Path, unit: Unit, precompiled: Path) -> list[str]:
    """Checks that the source compiles without its group and shadows no name, and runs the checks of its own file."""
    flags = [flag for flag in unit.flags if not re.match(r"-([OWfg]|pthread)", flag)]
    flags += ["-Wno-everything", "-Werror=shadow", "-Werror=shadow-field-in-constructor"]
    flags += ["-include-pch", str(precompiled)]
    if MATTERS_TO_THOSE.search(source.read_text()):
        return tidy(source, flags, "-*,clang-diagnostic-shadow*," + ",".join(OWN_FILE_CHECKS))
    return [CLANG, "-fsyntax-only", *flags, str(source)]


def run(command: list[str]) -> bool:
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(re.sub(r"(?m)^\d+ warnings? generated\.\n", "", done.stdout), end="", flush=True)
    return done.returncode == 0


def main() -> int:
    wanted = {Path(name).resolve() for name in sys.argv[1:]}
    known = list(units())
    if unknown := wanted.difference(*(unit.sources for unit in known)):
        sys.exit(f"{BUILD} does not compile {min(unknown)}. Configure it again.")
    groups = [unit for unit in known if len(unit.sources) > 1 and wanted.issuperset(unit.sources)]
    commands = [tidy(unit.file, unit.flags, ",".join(f"-{check}" for check in OWN_FILE_CHECKS)) for unit in groups]
    # A source that several programs compile is checked once, as the first of them does.
    alone = {source: unit for unit in reversed(known) if unit not in groups for source in unit.sources}
    commands += [tidy(source, unit.flags) for source, unit in alone.items() if source in wanted]
    jobs = int(os.environ.get("JOBS", len(os.sched_getaffinity(0))))
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(jobs) as pool:
        if groups:
            precompiled = precompile_common_headers(Path(scratch))
            commands += [short_pass(source, unit, precompiled) for unit in groups for source in unit.sources]
        return 0 if all(list(pool.map(run, commands))) else 1


if __name__ == "__main__":
    sys.exit(main())
