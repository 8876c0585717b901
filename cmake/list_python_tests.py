"""Prints the tests of the modules test_*.py in the working folder, for ctest: a name and its reserved cores, or 0.

Each method is a test of its own, so that a long module runs on many cores. Methods that share a set-up stay together.
"""
import importlib
import unittest
from collections.abc import Iterator
from pathlib import Path


def cases_in(suite: unittest.TestSuite) -> Iterator[unittest.TestCase]:
    for test in suite:
        yield from cases_in(test) if isinstance(test, unittest.TestSuite) else [test]


def tests_in(module_name: str) -> dict[str, int]:
    try:
        module = importlib.import_module(module_name)
    except Exception:
        return {module_name: 0}  # Running the module shows the error, as a failed test.
    cores: dict[str, int] = {}
    for case in cases_in(unittest.defaultTestLoader.loadTestsFromModule(module)):
        kind, method = type(case), case.id().rpartition(".")[2]
        name = f"{module_name}.{kind.__name__}.{method}"
        if hasattr(module, "setUpModule"):
            name = module_name
        elif any("setUpClass" in vars(base) for base in kind.__mro__ if base is not unittest.TestCase):
            name = f"{module_name}.{kind.__name__}"
        cores[name] = max(cores.get(name, 0), getattr(getattr(kind, method), "reserved_cores", 0))
    return cores


if __name__ == "__main__":
    for script in sorted(Path().glob("test_*.py")):
        for name, cores in tests_in(script.stem).items():
            print(name, cores)
