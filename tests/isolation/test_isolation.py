"""Protocol logic cannot reach the simulator, the air, a plant's files, a socket, a file, a thread, entropy or a clock.

Code gets out of a library through what it links, includes, leaves undefined, or executes by itself. Each is checked,
and each check is shown to catch a planted violation.
"""
import os
import platform
import re
import tempfile
import unittest
from pathlib import Path

from dependencies import Build, header_closure, instructions, link_closure, output, outside_symbols

PARTS = Path(__file__).resolve().parents[2] / "src/punctual"
PURE = ("core", "radio", "mesh", "wire", "gateway", "controller")
BUILT_INTO_OTHERS = ("values", "migration")
LIBRARIES = {f"punctual_{part}" for part in PURE} | {"fmt::fmt", "PkgConfig::nettle", "ZLIB::ZLIB"}

# The standard library and PCG include <time.h>, <unistd.h> and <iostream>: the check of symbols covers those.
IO_HEADERS = re.compile(r"/(asio(\.hpp)?|socket\.h|netinet|openssl|sqlite3\.h|fcntl\.h|fstream|filesystem"
                        r"|thread)(/|$)")

# A list of what is allowed, so that a call that nobody thought of fails too.
COMPUTATION = re.compile("|".join([
    r"_GLOBAL_OFFSET_TABLE_|_Unwind_Resume|__(cxa_\w+|gxx_personality_v0|dso_handle|dynamic_cast|stack_chk_fail)",
    r"__(libc_single_threaded|assert_fail|errno_location|popcount\w+|u?(div|mod|divmod)ti[34]|float\w+|fix\w+)",
    r"operator (new|delete).*|malloc|free|abort|bcmp|(__)?(mem(cpy|move|set|cmp|chr)|str(len|cmp|ncmp))(_chk)?",
    r"(exp|exp2|expm1|log|log2|log10|log1p|pow|sqrt|cbrt|erfc?|lgamma(_r)?|ceil|floor|trunc|l?l?round|l?l?rint"
    r"|nearbyint|fmod|remainder|fmin|fmax|ldexp|frexp|hypot|sin|cos|sincos|tanh|nextafter)[fl]?",
    r"nettle_(aes128|ccm|cmac128|sha256|mem)\w+|crc32(_z)?",
    r"(\S+ )?fmt::v\d+::(vformat|detail::).*",
    r"((typeinfo|vtable|VTT) for )?(\S+ )?(std|__cxxabiv1)::.*|typeinfo for \w+",
]))
IO_IN_CXX = re.compile(r"_clock::|file|fstream|thread::|random_device|std::w?c(in|out|err|log)\b|::v?print")
IO_INSTRUCTIONS = {"syscall", "sysenter", "int", "rdtsc", "rdtscp", "rdrand", "rdseed", "svc"}


def forbidden_libraries(links: dict[str, set[str]], part: str) -> set[str]:
    return link_closure(links, f"punctual_{part}") - LIBRARIES


def forbidden_headers(compiler: list[str], files: list[Path]) -> set[str]:
    def forbidden(header: Path) -> bool:
        if header.is_relative_to(PARTS):
            return header.relative_to(PARTS).parts[0] not in (*PURE, *BUILT_INTO_OTHERS)
        return IO_HEADERS.search(str(header)) is not None

    return {header.name for header in header_closure(compiler, files) if forbidden(header)}


def forbidden_symbols(objects: list[Path]) -> set[str]:
    return {name for name in outside_symbols(objects) if not COMPUTATION.fullmatch(name) or IO_IN_CXX.search(name)}


class Isolation(unittest.TestCase):
    def setUp(self) -> None:
        self.build = Build(Path(os.environ["PUNCTUAL_BUILD"]))
        self.archives = [self.build.archive(part) for part in PURE]
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def planted(self, source: str) -> Path:
        (self.scratch / "planted.cpp").write_text(source)
        output(*self.build.compiler("mesh"), "-c", self.scratch / "planted.cpp", "-o", self.scratch / "planted.o")
        return self.scratch / "planted.o"

    def test_links_only_pure_libraries(self) -> None:
        for part in PURE:
            with self.subTest(part):
                self.assertEqual(forbidden_libraries(self.build.links, part), set())

    def test_includes_only_pure_headers(self) -> None:
        for part in PURE:
            with self.subTest(part):
                files = sorted((PARTS / part).rglob("*.?pp"))
                self.assertTrue(files)
                files += [file for file in self.build.sources(part) if file.parent.name in BUILT_INTO_OTHERS]
                self.assertEqual(forbidden_headers(self.build.compiler(part), files), set())

    def test_calls_only_computation(self) -> None:
        self.assertEqual(forbidden_symbols(self.archives), set())

    def test_makes_no_system_call_and_reads_no_counter_by_itself(self) -> None:
        found = instructions(self.archives)
        self.assertIn("ret", found)
        self.assertEqual(found & IO_INSTRUCTIONS, set())

    def test_the_device_program_loads_few_libraries(self) -> None:
        """A plant runs a thousand of them. cmake/device_groups.cmake keeps the other libraries out."""
        needed = re.findall(r"NEEDED +lib([\w+-]+)", output("objdump", "-p", self.build.folder / "bin/punctual-device"))
        self.assertLessEqual({"c"}, set(needed))
        self.assertLessEqual(set(needed), {"fmt", "nettle", "stdc++", "m", "gcc_s", "c"})

    def test_catches_a_library_behind_another(self) -> None:
        self.build.links["punctual_radio"].add("punctual_air")
        self.assertIn("punctual_air", forbidden_libraries(self.build.links, "mesh"))

    def test_catches_a_header_behind_another(self) -> None:
        (self.scratch / "inner.hpp").write_text('#include <sys/socket.h>\n#include "punctual/plant/scenario.hpp"\n')
        (self.scratch / "outer.hpp").write_text('#include "inner.hpp"\n')
        found = forbidden_headers(self.build.compiler("mesh"), [self.scratch / "outer.hpp"])
        self.assertLessEqual({"socket.h", "scenario.hpp", "plant.hpp"}, found)

    def test_catches_calls(self) -> None:
        for symbol, source in {
            "steady_clock::now": "#include <chrono>\nauto leak() { return std::chrono::steady_clock::now(); }",
            "socket": 'extern "C" int socket(int, int, int);\nint leak() { return socket(2, 1, 0); }',
            "fopen": '#include <cstdio>\nvoid* leak() { return std::fopen("a", "r"); }',
            "random_device": "#include <random>\nunsigned leak() { return std::random_device()(); }",
            "punctual::true_time": "namespace punctual { extern long true_time; long leak() { return true_time; } }",
        }.items():
            with self.subTest(symbol):
                self.assertIn(symbol, " ".join(forbidden_symbols([*self.archives, self.planted(source)])))

    @unittest.skipUnless(platform.machine() == "x86_64", "the planted instruction is x86's")
    def test_catches_the_cycle_counter(self) -> None:
        planted = self.planted("auto leak() { return __builtin_ia32_rdtsc(); }")
        self.assertEqual(instructions([planted]) & IO_INSTRUCTIONS, {"rdtsc"})
