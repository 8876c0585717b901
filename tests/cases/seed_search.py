"""Almost any change draws the simulator's seeds anew, so a rare bug is looked for, and not pinned to one seed."""
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

JOBS = 5  # CMakeLists.txt tells ctest so.


def first_seed(shows: Callable[[int], bool], last: int) -> int | None:
    """The lowest seed up to `last` on which the bug shows."""
    with ThreadPoolExecutor(JOBS) as pool:
        for first in range(1, last + 1, JOBS):
            seeds = range(first, first + JOBS)
            for seed, shown in zip(seeds, list(pool.map(shows, seeds)), strict=True):
                if shown:
                    return seed
    return None
