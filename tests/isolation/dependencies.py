"""What the compiler and the linker say that code can reach."""
import json
import re
import shlex
import subprocess
from collections.abc import Iterable
from pathlib import Path


def output(*command: str | Path, text_in: str = "") -> str:
    return subprocess.run(command, input=text_in, check=True, stdout=subprocess.PIPE, text=True).stdout


class Build:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        rows = (line.split(";") for line in (folder / "part_links.txt").read_text().splitlines())
        self.links = {f"punctual_{part}": set(filter(None, libraries)) for part, *libraries in rows}
        self.commands: list[dict[str, str]] = json.loads((folder / "compile_commands.json").read_text())

    def archive(self, part: str) -> Path:
        return self.folder / "src/punctual" / part / f"libpunctual_{part}.a"

    def sources(self, part: str) -> list[Path]:
        return [Path(entry["file"]) for entry in self.commands if f"/punctual_{part}.dir/" in entry["command"]]

    def compiler(self, part: str) -> list[str]:
        """The part's own compile command, without its input and output."""
        words = shlex.split(next(entry["command"] for entry in self.commands
                                 if f"/punctual_{part}.dir/" in entry["command"]))
        return words[:words.index("-o")]


def link_closure(links: dict[str, set[str]], library: str) -> set[str]:
    reached, waiting = set(), [library]
    while waiting:
        if (library := waiting.pop()) not in reached:
            reached.add(library)
            waiting += links.get(library, ())
    return reached


def header_closure(compiler: list[str], files: Iterable[Path]) -> set[Path]:
    includes = "".join(f'#include "{file}"\n' for file in files)
    rule = output(*compiler, "-w", "-M", "-x", "c++", "-", text_in=includes).replace("\\\n", " ")
    return {Path(name).resolve() for name in shlex.split(rule)[1:]}


def outside_symbols(objects: list[Path]) -> set[str]:
    """Those that the objects use and that none of them defines."""
    def symbols(which: str) -> set[str]:
        return set(output("nm", "--demangle", "--just-symbols", "--quiet", which, *objects).splitlines())

    return symbols("--undefined-only") - symbols("--defined-only")


def instructions(objects: list[Path]) -> set[str]:
    listing = output("objdump", "--disassemble", "--no-show-raw-insn", "--no-addresses", *objects)
    return set(re.findall(r"^\t(\w+)", listing, re.MULTILINE))
