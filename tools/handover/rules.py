"""What must hold of a valve's own log. Each rule yields a line for each breach."""
from collections.abc import Iterator
from datetime import datetime
from itertools import pairwise, zip_longest
from typing import Any

from handover.bench import DEADLINE_S, PERIOD_S, Move
from handover.upsets import PLANNED, Upset

# A new controller may not know of the command that was on its way. `send` is given a position that ages as it starts.
LARGEST_STEP = 2
LARGEST_STEP_OF_SEND = 8
# The date of the bench's start is read apart from its clock, and history prints whole milliseconds.
DATE_ERROR_S = 0.005


def longest_gap(moves: list[Move], upset: Upset) -> float:
    commands = [move.time for move in moves if not move.is_fail_safe]
    return max(after - before for before, after in pairwise(commands) if after > upset.start and before < upset.end)


def commands_lost(gap_s: float) -> int:
    """A new controller keeps to its own beat, so one period and the deadline cost nothing."""
    return max(0, int((gap_s - DEADLINE_S) // PERIOD_S))


def check_upset(moves: list[Move], upset: Upset) -> Iterator[tuple[str, str]]:
    during = [(before, move) for before, move in pairwise(moves) if upset.start < move.time <= upset.end]
    for before, move in during:
        if move.is_fail_safe:
            yield "failed_safe", f"at {move.time:.3f} s, {move.time - before.time:.3f} s after its last command"
    for before, move in pairwise(move for move in moves if not move.is_fail_safe):
        largest = LARGEST_STEP if move.tenure else LARGEST_STEP_OF_SEND
        if upset.start < move.time <= upset.end and move.tenure != before.tenure and (
                abs(move.position - before.position) > largest):
            yield "stepped", f"from {before.position:g} to {move.position:g} at {move.time:.3f} s"
    if upset.kind in PLANNED and commands_lost(gap := longest_gap(moves, upset)) > 1:
        yield "costly", f"{gap:.3f} s without a command, after {upset.start:.3f} s"


def check_order(moves: list[Move]) -> Iterator[tuple[str, str]]:
    """A command of `send` has no tenure."""
    for before, move in pairwise(move for move in moves if move.tenure):
        if move.tenure < before.tenure:
            yield "earlier_controller", (f"at {move.time:.3f} s it obeyed the controller of {move.tenure} ms, "
                                         f"after that of {before.tenure} ms")


def check_history(moves: list[Move], rows: list[dict[str, Any]], zero_date: float) -> Iterator[tuple[str, str]]:
    """A command whose outcome is unknown may have been obeyed or not."""
    obeyed = {move.payload for move in moves}
    told = [row for row in rows if row["outcome"] in ("confirmed", "fail_safe")
            or row["outcome"] == "unknown" and row["payload"] in obeyed]
    for move, row in zip_longest(moves, told):
        if not move or not row or (move.payload, move.is_fail_safe) != (row["payload"], row["outcome"] == "fail_safe"):
            yield "history_differs", f"the valve has {move}, and history {row}"
            return
        late_s = zero_date + move.time - datetime.fromisoformat(row["time"]).timestamp()
        if move.is_fail_safe and not -DATE_ERROR_S <= late_s <= row["uncertainty_ms"] / 1000 + DATE_ERROR_S:
            yield "history_time", f"{move} is {late_s:.3f} s after {row}"
