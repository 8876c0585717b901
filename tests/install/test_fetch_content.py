"""Another project takes the library from the source, as docs/library.md says."""
import re
import shutil

from program import SOURCE, ProgramTest


class FetchContent(ProgramTest):
    def test_it_gets_the_library_and_nothing_else(self) -> None:
        [recipe] = re.findall(r"```cmake\n(include\(FetchContent\).*?)```", (SOURCE / "docs/library.md").read_text(),
                              re.S)
        shutil.copy(SOURCE / "examples/minimal_controller/main.cpp", self.scratch)
        (self.scratch / "CMakeLists.txt").write_text(
            "cmake_minimum_required(VERSION 3.25)\nproject(Mine LANGUAGES CXX)\nenable_testing()\n"
            "add_executable(my_controller main.cpp)\n" + recipe.replace("/path/to/punctual", f'"{SOURCE}"'))
        self.call("cmake", "-G", "Ninja", "-B", "build")
        # The library itself takes minutes to build, and test_install.py links against it.
        self.call("ninja", "-C", "build", "CMakeFiles/my_controller.dir/main.cpp.o")
        commands = self.call("ninja", "-C", "build", "-t", "commands", "all")
        self.assertRegex(commands, r"-o my_controller .*libpunctual_client\.a")
        self.assertNotIn("libpunctual_sim.a", commands)
        self.assertIn("Total Tests: 0", self.call("ctest", "--test-dir", "build", "-N"))
        self.call("cmake", "--install", "build", "--prefix", "prefix")
        self.assertFalse((self.scratch / "prefix").exists())
