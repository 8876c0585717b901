"""A group of sources hides no violation from tools/tidy.py."""
import json
import os
import subprocess
import sys

from program import SOURCE, ProgramTest

FIRST = """namespace parts {
int shared();
}
using parts::shared;
int first() { return shared(); }
"""


class PlantedViolations(ProgramTest):
    def findings(self, second: str) -> str:
        """Lints a group of a clean source and this one."""
        folder, group = self.scratch / "tests", self.scratch / "Unity/group.cxx"
        sources = {folder / "first.cpp": FIRST, folder / "second.cpp": second}
        for file, text in (sources | {group: "".join(f'#include "{source}"\n' for source in sources),
                                      folder / "other.cc": ""}).items():
            file.parent.mkdir(exist_ok=True)
            file.write_text(text)
        (self.scratch / "compile_commands.json").write_text(json.dumps(
            [{"file": str(group), "command": "c++ -std=c++20 -O1 -Wshadow=local -o group.o"}]))
        done = subprocess.run([sys.executable, SOURCE / "tools/tidy.py", *sources], capture_output=True, text=True,
                              env=os.environ | {"BUILD": str(self.scratch), "JOBS": "1"})
        self.assertEqual(done.returncode, int(bool(done.stdout)), done.stdout + done.stderr)
        return done.stdout

    def test_a_clean_group_passes(self) -> None:
        self.assertEqual(self.findings("int second() { return 2; }"), "")

    def test_a_check_of_the_group(self) -> None:
        self.assertRegex(self.findings("typedef int Number;"), r"second.cpp:1.*modernize-use-using")

    def test_the_body_of_a_test_is_not_taken_for_part_of_a_systems_header(self) -> None:
        self.assertRegex(self.findings("#include <gtest/gtest.h>\nTEST(A, B) {\ntypedef int Number;\n}"),
                         r"second.cpp:3.*modernize-use-using")

    def test_a_using_declaration_that_only_a_neighbour_needs(self) -> None:
        self.assertRegex(self.findings("namespace parts { int shared(); }\nusing parts::shared;"),
                         r"second.cpp:2.*misc-unused-using-decls")

    def test_an_included_source(self) -> None:
        self.assertRegex(self.findings('#include "other.cc"'), r"second.cpp:1.*bugprone-suspicious-include")

    def test_a_source_that_compiles_only_in_its_group(self) -> None:
        self.assertRegex(self.findings("int second() { return first(); }"), r"second.cpp:1.*undeclared identifier")

    def test_a_shadowed_name_in_either_short_pass(self) -> None:
        for start in "", "namespace parts { int shared(); }\nusing parts::shared;\nint used = shared();\n":
            self.assertRegex(self.findings(start + "int count;\nint second(int count) { return count; }"),
                             r"second.cpp.*shadows")
