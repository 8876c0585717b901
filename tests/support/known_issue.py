"""The one way in which a test expects a failure. known_issue.hpp is the same for C++.

`unittest.expectedFailure` is not used, since it also passes on a crash, a failed set-up or a broken promise.
"""
from collections.abc import Callable
from typing import TypeVar

Result = TypeVar("Result")


def expect_known_issue(seen: Result, *, right: Callable[[Result], bool], at_worst: Callable[[Result], bool]) -> None:
    """Fails the test if the bug has got worse, or no longer shows.

    `right` accepts what the result would be without the bug. `at_worst` is the floor: it accepts what the bug explains.
    """
    if right(seen):
        raise AssertionError(f"The known issue no longer shows: {seen!r}. If it is fixed, assert the right result.")
    if not at_worst(seen):
        raise AssertionError(f"This is worse than the known issue: {seen!r}.")
    print(f"failed as expected, with {seen!r}")


def at_least(limit: float) -> Callable[[float], bool]:
    return lambda seen: seen >= limit


def above(limit: float) -> Callable[[float], bool]:
    return lambda seen: seen > limit


def below(limit: float) -> Callable[[float], bool]:
    return lambda seen: seen < limit


def equal_to(value: object) -> Callable[[object], bool]:
    return lambda seen: seen == value
