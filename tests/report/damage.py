"""Ways to damage a record. Each lands near a limit of the audit often, on either side of it."""
import random
from collections.abc import Callable

from made_up_record import END, GATEWAYS, SECOND, Flow, Record

Damage = Callable[[Record, Flow, random.Random], None]
DAMAGES: list[Damage] = []


def damage(function: Damage) -> Damage:
    DAMAGES.append(function)
    return function


def near(rng: random.Random, value: int) -> int:
    return value + rng.choice((-1, 0, 1))


def lose(flow: Flow, payloads: set[str]) -> None:
    flow.delivered = [row for row in flow.delivered if row[1] not in payloads]
    flow.confirmed = [row for row in flow.confirmed if row[1] not in payloads]


def mark(flow: Flow, at: int, length: int, state: str = "degraded", reason: str = 'a "weak", weak link') -> None:
    flow.status = sorted([*flow.status, (at, state, reason), (at + length, "admitted", "")])


def move(rows: list[tuple[int, str]], payload: str, to: int) -> None:
    rows[:] = sorted((to if p == payload else t, p) for t, p in rows)


@damage
def scattered_losses(_: Record, flow: Flow, rng: random.Random) -> None:
    share = (1 - flow.q) * rng.choice((0.5, 1, 1.5, 4))
    lose(flow, {payload for _, payload in flow.sent if rng.random() < share})


@damage
def burst_of_losses(_: Record, flow: Flow, rng: random.Random) -> None:
    start = rng.choice(flow.sent)[0]
    stop = start + rng.choice((1, 2, 3, 5, 13)) * SECOND
    share = rng.choice((0.5, 1))
    lose(flow, {payload for t, payload in flow.sent if start <= t < stop and rng.random() < share})
    if rng.random() < 0.7:
        mark(flow, near(rng, start + flow.deadline_ms * 1000 + rng.choice((0, 2_000_000, 2_250_000))), 4 * SECOND)


@damage
def relapses(_: Record, flow: Flow, rng: random.Random) -> None:
    """Each return ends in misses and another mark."""
    flow.status = [(SECOND, "admitted", "")]
    at, promised_for = near(rng, 10 * SECOND), rng.choice((SECOND // 4, SECOND, 3 * SECOND))
    for _time in range(rng.choice((3, 4, 5, 20))):
        lose(flow, {payload for t, payload in flow.sent if at - promised_for <= t < at})
        mark(flow, at, 5 * SECOND - promised_for // 2)
        at += 5 * SECOND + promised_for // 2


@damage
def budget_to_the_last_miss(_: Record, flow: Flow, rng: random.Random) -> None:
    budget = round((1 - flow.q) * 2000)
    first = len(flow.sent) // 7
    places = [*range(first, first + 10 * budget, 10), near(rng, first + 2000)]
    lose(flow, {flow.sent[i][1] for i in places if i < len(flow.sent)})


@damage
def odd_handover_time(_: Record, flow: Flow, rng: random.Random) -> None:
    t, payload = rng.choice(flow.sent)
    move(flow.delivered, payload, near(rng, t + rng.choice((0, flow.deadline_ms * 1000, 9 * SECOND))))


@damage
def odd_receipt_time(record: Record, _: Flow, rng: random.Random) -> None:
    valve = record.flows[0]
    t, payload = rng.choice(valve.sent)
    move(valve.confirmed, payload, near(rng, t + rng.choice((0, 60_000, 1_060_000))))


@damage
def extra_row(_: Record, flow: Flow, rng: random.Random) -> None:
    rows = rng.choice((flow.delivered, flow.confirmed, flow.sent))
    t, payload = rng.choice(flow.delivered)
    rows.append((t + rng.choice((0, 5, 40 * SECOND)), rng.choice((payload, "00ff00ff"))))
    rows.sort()


@damage
def rows_out_of_order(_: Record, flow: Flow, rng: random.Random) -> None:
    rows = rng.choice((flow.delivered, flow.sent))
    i = rng.randrange(len(rows) - 1)
    rows[i], rows[i + 1] = rows[i + 1], rows[i]


@damage
def lost_copies(_: Record, flow: Flow, rng: random.Random) -> None:
    gateway, payload = rng.choice(flow.stored)
    flow.stored = [row for row in flow.stored if row[1] != payload] + [(gateway, payload)] * rng.randrange(3)


@damage
def unsent_messages(_: Record, flow: Flow, rng: random.Random) -> None:
    count = rng.randrange(2, 7)
    lose(flow, {payload for _, payload in flow.sent[-count:]})
    del flow.sent[-count:]


@damage
def marks(_: Record, flow: Flow, rng: random.Random) -> None:
    at = rng.randrange(20 * SECOND, 50 * SECOND)
    for _time in range(rng.choice((1, 3))):
        state = rng.choice(("degraded",) * 6 + ("refused", "closed", "pending", "lost"))
        mark(flow, at, near(rng, 2 * SECOND), state, rng.choice(("why", "why", "", " ")))
        at += near(rng, 30 * SECOND)


@damage
def late_decision(_: Record, flow: Flow, rng: random.Random) -> None:
    flow.status = [(near(rng, 60 * SECOND), rng.choice(("admitted", "degraded", "refused")), "why")]


@damage
def device_outage(record: Record, flow: Flow, rng: random.Random) -> None:
    kind, keys = rng.choice((("power_off", ""), ("pause", ""),
                             ("obstruct", "loss_db = 100"), ("obstruct", "loss_db = 99")))
    at_s = rng.choice((0, 70, 72, 119))
    record.add_event(kind, at_s, rng.choice((2, 2.5, 65, None)), f'devices = ["{flow.device}"]\n{keys}')
    mark(flow, near(rng, (at_s + 2) * SECOND), rng.choice((3 * SECOND, END)))


@damage
def gateway_outage(record: Record, flow: Flow, rng: random.Random) -> None:
    at_s, for_s = rng.choice((80, 81.5, 83)), rng.choice((0.2, 1.5, 3))
    if rng.random() < 0.6:
        kind = rng.choice(("power_off", "pause"))
        record.add_event(kind, at_s, for_s, f"devices = {rng.sample(GATEWAYS, rng.randint(1, 3))}")
    else:
        sides = rng.choice(([["controller"], list(GATEWAYS)], [["controller"], ["G1", "G2"]], [["G1"], ["G2", "G3"]]))
        record.add_event("partition", at_s, for_s, f"sides = {sides}")
    mark(flow, near(rng, round((at_s + 2) * SECOND)), 5 * SECOND)


@damage
def opening(record: Record, flow: Flow, rng: random.Random) -> None:
    at_s, for_s = rng.choice((0, 30, 55)), rng.choice((20, 40))
    record.add_event("open", at_s, for_s, f'flows = ["{flow.name}"]')
    record.add_event("open", at_s + for_s + rng.choice((0, 5)), None, f'flows = ["{flow.name}"]')
    mark(flow, near(rng, (at_s + for_s) * SECOND + rng.choice((-250_000, 10 * SECOND))), 3 * SECOND, "closed")


@damage
def alarm(record: Record, flow: Flow, rng: random.Random) -> None:
    period_ms = rng.choice((flow.period_ms, 25))
    record.add_event("alarm", 60, rng.choice((0.1, 30, None)), f'flows = ["{flow.name}"]\nperiod_ms = {period_ms}')
