"""A test's share of the machine. ctest runs many tests at once, and gives each the cores that it has reserved."""
from collections.abc import Callable
from typing import TypeVar

Method = TypeVar("Method")


def reserves_cores(count: int) -> Callable[[Method], Method]:
    """For a test method that needs more or fewer cores than its folder's CMakeLists.txt gives."""
    def mark(method: Method) -> Method:
        setattr(method, "reserved_cores", count)
        return method

    return mark
