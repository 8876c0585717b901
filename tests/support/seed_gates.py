"""Gates on results that depend on a run's seed. seed_gates.hpp is the same for C++.

Almost any change to the mesh draws every run anew, so a gate judges how often a result is wrong, and never one seed.
docs/developing.md says how to choose a gate's numbers.
"""
import os
import random
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from statistics import fmean
from typing import TypeVar

from known_issue import expect_known_issue

FIRST_SEED = int(os.environ.get("PUNCTUAL_SEED", 1))
JOBS = int(os.environ.get("PUNCTUAL_JOBS", 5))  # No verdict depends on this.

Result = TypeVar("Result")


@dataclass(frozen=True)
class Gate:
    """Plays `seeds` seeds, and `more_per_wrong` further ones for each wrong result. Allows `most_wrong` in all."""
    seeds: int
    most_wrong: int = 0
    more_per_wrong: int = 0


def first_seeds(count: int) -> range:
    return range(FIRST_SEED, FIRST_SEED + count)


def play_all(play: Callable[[int], Result], seeds: Iterable[int]) -> dict[int, Result]:
    """Gives the results by seed. They are played in any order, so that tests with the same runs share the work."""
    seeds = list(seeds)
    with ThreadPoolExecutor(JOBS) as pool:
        runs = {seed: pool.submit(play, seed) for seed in random.sample(seeds, len(seeds))}
    return {seed: runs[seed].result() for seed in seeds}


def wrong_ones(results: dict[int, Result], right: Callable[[Result], bool]) -> dict[int, Result]:
    return {seed: result for seed, result in results.items() if not right(result)}


def play_gate(play: Callable[[int], Result], gate: Gate, right: Callable[[Result], bool]) -> dict[int, Result]:
    """Plays until the gate has its verdict."""
    results: dict[int, Result] = {}
    wrong = 0
    while wrong <= gate.most_wrong and (due := first_seeds(gate.seeds + wrong * gate.more_per_wrong)[len(results):]):
        results |= play_all(play, due)
        wrong = len(wrong_ones(results, right))
    return results


def expect_on_most_seeds(play: Callable[[int], float], gate: Gate, *, right: Callable[[float], bool],
                         at_worst: Callable[[float], bool] = lambda _: False,
                         mean: Callable[[float], bool] = lambda _: True) -> None:
    """Expects a result that is `right` on all seeds but those that the gate allows, and `at_worst` on those.

    `mean` judges the mean of the right results, and so sees a loss that is too small to make a result wrong.
    """
    results = play_gate(play, gate, right)
    wrong = wrong_ones(results, right)
    print(f"wrong on {len(wrong)} of {len(results)} seeds: {wrong}")
    if len(wrong) > gate.most_wrong or not all(map(at_worst, wrong.values())):
        raise AssertionError(f"Of {len(results)} seeds, too many are wrong, or one is beyond the floor: {wrong}")
    if not mean(seen := fmean(result for result in results.values() if right(result))):
        raise AssertionError(f"The mean of the right results has got worse: {seen}")


def expect_on_some_seeds(play: Callable[[int], Result], gate: Gate, *, right: Callable[[Result], bool],
                         at_worst: Callable[[Result], bool], search_to: int) -> None:
    """Expects a known issue on no more seeds than the gate allows.

    If none of the gate's seeds shows it, up to `search_to` seeds are searched, so that luck does not pass for a fix.
    """
    results = play_gate(play, gate, right)
    wrong = wrong_ones(results, right)
    while not wrong and (due := first_seeds(search_to)[len(results):][:JOBS]):
        results |= play_all(play, due)
        wrong = dict(list(wrong_ones(results, right).items())[:1])
    expect_known_issue(wrong, right=lambda seen: not seen,
                       at_worst=lambda seen: len(seen) <= gate.most_wrong and all(map(at_worst, seen.values())))
