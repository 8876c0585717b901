"""Almost any change draws the simulator's seeds anew, so a rare bug is looked for, and not pinned to one seed."""
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from known_issue import expect_known_issue

JOBS = 5  # CMakeLists.txt tells ctest so.

Result = TypeVar("Result")


def play_all(play: Callable[[int], Result], seeds: Iterable[int]) -> list[Result]:
    with ThreadPoolExecutor(JOBS) as pool:
        return list(pool.map(play, seeds))


def expect_on_some_seeds(play: Callable[[int], Result], *, right: Callable[[Result], bool],
                         at_worst: Callable[[Result], bool], seeds: int, most_wrong: int, search_to: int) -> None:
    """Expects a known issue on at most `most_wrong` of the first `seeds`, all of which are played.

    If none of them shows it, the search goes on to the seed `search_to`, so that luck does not pass for a fix.
    """
    results = play_all(play, range(1, seeds + 1))
    while len(results) < search_to and all(map(right, results)):
        results += play_all(play, range(len(results) + 1, len(results) + JOBS + 1))
    wrong_by_seed = {seed: result for seed, result in enumerate(results, 1) if not right(result)}
    expect_known_issue(wrong_by_seed, right=lambda wrong: not wrong,
                       at_worst=lambda wrong: len(wrong) <= most_wrong and all(map(at_worst, wrong.values())))
