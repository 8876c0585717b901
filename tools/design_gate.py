#!/usr/bin/env python3
"""Chooses the numbers of a gate on seeds (tests/support/seed_gates.py), from how often unchanged code is wrong.

Of the gates that are cheap enough and seldom raise a false alarm, it takes the one that catches the smallest regression
as often as a test does that wants every one of a few seeds right.
"""
import argparse
import math
from collections.abc import Callable, Iterator
from typing import NamedTuple

RATES = [step / 400 for step in range(1, 400)]


class Gate(NamedTuple):
    seeds: int
    most_wrong: int = 0
    more_per_wrong: int = 0


# The logarithm of the chance of one sequence of results, from its numbers of wrong and of right ones.
LogChance = Callable[[int, int], float]


def at_rate(rate: float) -> LogChance:
    return lambda wrong, right: wrong * math.log(rate) + right * math.log1p(-rate)


def as_measured(seen_wrong: int, of: int) -> LogChance:
    """Allows for the measurement's own error, by Jeffreys's prior on the rate."""
    def log_beta(wrong: int, right: int) -> float:
        a, b = seen_wrong + wrong + 0.5, of - seen_wrong + right + 0.5
        return math.lgamma(a) + math.lgamma(b) - math.lgamma(a + b)

    return lambda wrong, right: log_beta(wrong, right) - log_beta(0, 0)


def passes(gate: Gate, chance: LogChance) -> Iterator[tuple[int, float]]:
    """Each number of seeds after which the gate can pass, with its chance.

    By the hitting time theorem, `seeds / played` of all orders of the results let the gate get that far.
    """
    for wrong in range(gate.most_wrong + 1):
        played = gate.seeds + wrong * gate.more_per_wrong
        if wrong <= played:
            orders = math.lgamma(played + 1) - math.lgamma(wrong + 1) - math.lgamma(played - wrong + 1)
            yield played, gate.seeds / played * math.exp(orders + chance(wrong, played - wrong))


def failing(gate: Gate, chance: LogChance) -> float:
    return 1 - sum(each for _, each in passes(gate, chance))


def longest(gate: Gate) -> int:
    return gate.seeds + gate.most_wrong * gate.more_per_wrong


def mean_seeds(gate: Gate, chance: LogChance) -> float:
    """Counts a failure as the longest that the gate can take."""
    return sum(played * each for played, each in passes(gate, chance)) + longest(gate) * failing(gate, chance)


def as_strict_from(gate: Gate, plain_seeds: int) -> float:
    """The rate of wrong seeds from which the gate fails as often as the plain test, to within 0.1%."""
    weaker = (rate for rate in reversed(RATES) if failing(gate, at_rate(rate)) < 0.999 - (1 - rate) ** plain_seeds)
    return next(weaker, 0) + RATES[0]


def sizes(least: int, most: int) -> list[int]:
    """About a tenth apart."""
    return sorted({size for step in range(80) if least <= (size := least + round(1.1 ** step) - 1) <= most})


def design(measured: LogChance, plain_seeds: int, false_alarms: float, mean: int, most: int) -> Gate:
    candidates = []
    for seeds in sizes(plain_seeds, mean):
        for more in sizes(0, most - seeds):
            allowances = (Gate(seeds, wrong, more) for wrong in range((most - seeds) // more + 1 if more else seeds))
            gate = next((each for each in allowances if failing(each, measured) <= false_alarms), None)
            if gate and mean_seeds(gate, measured) <= mean:
                candidates.append(gate)
    if not candidates:
        raise SystemExit("No gate fits. Allow more seeds or more false alarms, or measure on more seeds.")
    return min(candidates, key=lambda each: (as_strict_from(each, plain_seeds), mean_seeds(each, measured)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("wrong", type=int, help="on how many seeds unchanged code was wrong")
    parser.add_argument("of", type=int, help="how many seeds it was played on")
    parser.add_argument("--plain", type=int, default=1, help="the seeds of the plain test (default 1)")
    parser.add_argument("--false-alarms", type=float, default=0.002, help="their greatest chance (default 0.002)")
    parser.add_argument("--mean", type=int, default=30, help="the seeds that it may play on average (default 30)")
    parser.add_argument("--most", type=int, default=200, help="the seeds that it may ever play (default 200)")
    given = parser.parse_args()
    measured = as_measured(given.wrong, given.of)
    gate = design(measured, given.plain, given.false_alarms, given.mean, given.most)
    print(f"{gate} plays {mean_seeds(gate, measured):.0f} seeds on average, and {longest(gate)} at most.\n"
          f"It fails unchanged code with a chance of {failing(gate, measured):.2%}, "
          f"and the plain test with {failing(Gate(given.plain), measured):.2%}.\n"
          f"It is as strict as the plain test once {as_strict_from(gate, given.plain):.1%} of seeds are wrong.")


if __name__ == "__main__":
    main()
