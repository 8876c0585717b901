"""Promised messages a second, as more and more sensors burst."""
import random
from pathlib import Path

from figures.jobs import ETX, FIRST_VERSION, MTA, PUNCTUAL, ROUTERS, Contender, Job, Run
from figures.plots import line_style, panels
from figures.study import Steps, Study
from figures.tables import NOT_RUN, Table, Target, ratio, shown
from plantgen import scenarios
from plantgen.files import read_plant

CONTENDERS = ROUTERS + FIRST_VERSION
RIVALS = {"the first version's default router": FIRST_VERSION[:1], "the first version's better router": FIRST_VERSION,
          "today's better baseline": [MTA, ETX]}
SHARES_OF_SENSORS = (0, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.85, 1)
FASTER_PERIODS_MS, FASTEST_PERIODS_MS = (40, 33, 25), (20, 16, 12)
ALARM_AT_S, ALARM_FOR_S = 60, 30
TWICE, PLATEAU = Target(2), Target(0.9)

# The jobs of one plant, by the load's name and the contender.
Sweep = dict[str, dict[Contender, Job]]


def load(study: Study, plant: Path, share: float, contenders: list[Contender]) -> Sweep:
    flows = scenarios.bursting(read_plant(plant))
    random.Random(1).shuffle(flows)
    flows = flows[:round(share * len(flows))]
    alarm = scenarios.scenario("A step of the sweep.", scenarios.alarms(flows, ALARM_AT_S, ALARM_FOR_S),
                               until_s=ALARM_AT_S + ALARM_FOR_S, from_s=ALARM_AT_S, tail_s=3)
    file = study.make_scenario(plant, f"sweep-{len(flows)}", alarm)
    name = f"{len(flows)} at {flows[0].min_period_ms:g} ms" if flows else "0"
    # The first version has no such option.
    return {name: {contender: Job(contender, plant, file, arguments=() if contender.first_version else study.settled())
                   for contender in contenders}}


def faster_loads(study: Study, plant: Path, periods_ms: tuple[int, ...], contenders: list[Contender]) -> Sweep:
    sweep: Sweep = {}
    for period_ms in periods_ms if contenders else ():
        faster = study.make_plant("faster", f"{plant.name}-{period_ms}ms", f"--min-period-ms={period_ms}", plant)
        sweep |= load(study, faster, 1, contenders)
    return sweep


def curve(study: Study, sweep: Sweep, contender: Contender) -> list[Run]:
    return study.lab.runs(jobs[contender] for jobs in sweep.values() if contender in jobs)


def promised(run: Run) -> float:
    return float(run.summary["promised_per_s"])


def peak(runs: list[Run], contender: Contender) -> float:
    """A run that broke a promise never counts for the default router. It counts for the others, in their favour."""
    return max((promised(run) for run in runs if contender != PUNCTUAL or not run.broken()), default=0)


def plateau(runs: list[Run]) -> float | None:
    """The lowest point past the highest, as a share of it."""
    rates = [promised(run) for run in runs]
    return ratio(min(rates[rates.index(max(rates)):]), max(rates)) if rates and rates[-1] < max(rates) else None


def is_short_of_twice_the_peak(runs: list[Run]) -> bool:
    return bool(runs) and runs[-1].summary["offered_per_s"] < 2 * max(map(promised, runs))


def peaks_table(study: Study, sweeps: dict[Path, Sweep]) -> Table:
    table = Table(f"Capacity, one seed, {study.start()}",
                  ["plant", "figure", "target", str(PUNCTUAL), "verdict", *map(str, CONTENDERS[1:])],
                  plot="capacity.png")
    for plant, sweep in sweeps.items():
        curves = {contender: curve(study, sweep, contender) for contender in CONTENDERS}
        peaks = {contender: peak(runs, contender) for contender, runs in curves.items()}
        ours = curves[PUNCTUAL]
        cells = [f"{peaks[contender]:,.0f}" if curves[contender] else NOT_RUN for contender in CONTENDERS]
        table.add(plant.name, "peak promised messages/s", "", cells[0], "", *cells[1:])
        for name, rivals in RIVALS.items():
            measured = all(curves[contender] for contender in [PUNCTUAL, *rivals])
            times = ratio(peaks[PUNCTUAL], max(peaks[rival] for rival in rivals)) if measured else None
            table.add("", f"peak over that of {name}", TWICE, shown(times, ".2f"),
                      TWICE.verdict(times, [run for run in ours if measured and not run.broken()]),
                      *[""] * len(cells[1:]))
        table.add("", "lowest point past the peak, over the peak", PLATEAU, shown(plateau(ours)),
                  PLATEAU.verdict(plateau(ours), ours),
                  *(shown(plateau(curves[other])) if curves[other] else NOT_RUN for other in CONTENDERS[1:]))
    return table


def brief_table(study: Study, plant: Path, sweep: Sweep) -> Table:
    table = Table(f"Capacity: the most messages a second that {plant.name} gets promised and on time, as more sensors "
                  f"burst. One seed, {study.start()}.",
                  [*(f"`{router}`" for router in ROUTERS), "over the better baseline"],
                  in_readme=True)
    curves = [curve(study, sweep, router) for router in ROUTERS]
    ours, *baselines = peaks = [peak(runs, router) for runs, router in zip(curves, ROUTERS)]
    if all(curves):
        table.add(*(f"{rate:,.0f}" for rate in peaks), f"{shown(ratio(ours, max(baselines)), '.2f')} times")
    else:
        table.add()
    return table


def sweep_table(study: Study, plant: Path, sweep: Sweep) -> Table:
    table = Table(f"Promised messages/s on {plant.name}", ["sensors in alarm", "offered", *map(str, CONTENDERS)])
    for name, jobs in sweep.items():
        runs = [study.lab.find(jobs[contender]) if contender in jobs else None for contender in CONTENDERS]
        table.add(name, next((f"{run.summary['offered_per_s']:,}" for run in runs if run), NOT_RUN),
                  *(f"{promised(run):,.0f}{' **(broken)**' * bool(run.broken())}" if run else NOT_RUN for run in runs))
    return table


def plot(study: Study, sweeps: dict[Path, Sweep]) -> None:
    with panels(study.plots / "capacity.png", 1, len(sweeps), sharey="all") as [row]:
        for axes, (plant, sweep) in zip(row, sweeps.items()):
            for contender in CONTENDERS:
                runs = curve(study, sweep, contender)
                axes.plot([run.summary["offered_per_s"] for run in runs], [promised(run) for run in runs], marker=".",
                          **line_style(contender))
                for run in filter(Run.broken, runs):
                    axes.plot(run.summary["offered_per_s"], promised(run), "kx")
            axes.axline((0, 0), slope=1, color="grey", linewidth=0.5)
            axes.set(title=f"{plant.name} (×: a promise broke)", xlabel="offered messages/s",
                     ylabel="promised and on time, messages/s")


def capacity(study: Study) -> Steps:
    sweeps: dict[Path, Sweep] = {plant: {} for plant in study.sites}
    for plant, sweep in sweeps.items():
        for share in SHARES_OF_SENSORS:
            sweep |= load(study, plant, share, CONTENDERS)
        sweep |= faster_loads(study, plant, FASTER_PERIODS_MS, ROUTERS)
    yield [job for sweep in sweeps.values() for jobs in sweep.values() for job in jobs.values()]

    for plant, sweep in sweeps.items():
        going_on = [router for router in ROUTERS if is_short_of_twice_the_peak(curve(study, sweep, router))]
        sweep |= faster_loads(study, plant, FASTEST_PERIODS_MS, going_on)
    yield [job for sweep in sweeps.values() for jobs in sweep.values() for job in jobs.values()]

    plot(study, sweeps)
    return [peaks_table(study, sweeps), *(sweep_table(study, plant, sweep) for plant, sweep in sweeps.items()),
            brief_table(study, *next(iter(sweeps.items())))]
